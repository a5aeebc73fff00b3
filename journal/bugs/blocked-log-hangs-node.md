# A full log pipe hung the node

**How it showed.** The log's reader stalled and etcd died. The control thread blocked on its warning, and local copies stopped serving.

**Found by.** The independent audit of security.

**Cause.** Each thread wrote its own lines to standard error.

**Fix.** A node and the picker put lines in a queue of 1 MiB, which a thread writes. What does not fit is dropped and counted. An exit or a panic waits a second for the queue. So does the error that `--json` prints, since standard output often has the same reader.
A plain file goes through the queue too, because its disk may hang. Each line waits 50 ms for it, unless an earlier one has waited in vain.

**Test.** `a_node_whose_log_nobody_reads_serves_and_ends`, `a_node_whose_log_file_hangs_serves` and `a_node_that_fails_ends_although_nobody_reads_its_error_in_json`.

**Cost.** One more thread. Lines are lost while the reader stalls, and the last few may be lost to SIGKILL.
