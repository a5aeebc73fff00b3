# A handle from an earlier cluster read and overwrote a new session

**How it showed.** A cluster was founded anew behind the same socket, and an engine reconnected. Its old handle gave a new session's blocks, and replaced them.

**Found by.** The independent audit of the client. Also the independent audit of the directory and sessions.

**Cause.** A handle is two stamps, and each cluster's stamps begin alike. A watch's cursor had the same gap.

**Fix.** `Welcome` names the cluster. In any other than its own, a handle is sent with stamps that no session has, and a watch starts afresh.

**Test.** `test_a_handle_means_nothing_to_a_cluster_that_was_founded_later` in `python/tests/test_late_calls.py`.

**Cost.** `Welcome` has a new field.
