# Any local user could read saved weights, and keep the node from starting

**How it showed.** Under the usual umask, a user of no group read the files in `weights-1`, and took the lock of the data directory.

**Found by.** The independent audit of security.

**Cause.** Both were made with the default mode.

**Fix.** `weights-1` has mode 0700 and `lock` 0600, also if they existed. The data directory is left alone, since the engines' socket may lie in it.

**Test.** `saved_weights_and_the_lock_are_closed_to_other_users_also_where_they_were_open`.

**Cost.** A tool that copies the weights must run as the node's user.
