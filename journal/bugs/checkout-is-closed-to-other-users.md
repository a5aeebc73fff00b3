# Another user could not read a checkout

**How it showed.** A pod's first container often fetches a model as one user, for an engine that runs as another. The checkout's folder had the mode 0700, whatever the umask.

**Cause.** It was a temporary folder, renamed once it was whole.

**Fix.** It is an ordinary folder within a temporary one. Setting the mode afterwards would need the umask, which a process can read only by changing it.

**Test.** `test_a_checkout_is_as_open_as_any_new_folder`.

**What remains.** A checkout that exists keeps its mode, since its owner may have chosen that.
