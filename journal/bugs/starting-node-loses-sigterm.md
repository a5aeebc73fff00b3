# A starting node in a container lost SIGTERM

**How it showed.** The signal came while it waited for etcd. It went on to join and take sessions, and would have been killed ten minutes later without a handover.

**Found by.** An independent tester (a model).

**Cause.** Linux drops a signal for process 1 unless that has a handler, and the node installed its own last.

**Fix.** Every command begins with a handler that ends the process, until another replaces it. A node that has expired no longer starts anew if the signal has come meanwhile. The moment between `exec` and `main` remains.

**Test.** `a_node_that_is_process_one_ends_on_a_sigterm_while_it_waits_for_etcd`.

**Cost.** None.
