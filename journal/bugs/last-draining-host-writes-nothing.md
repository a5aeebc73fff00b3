# While every host was being drained, nothing reached the drives

**How it showed.** The last of three drains could not end, and that node went on serving. After a clean stop, all 20 blocks that had been appended meanwhile were missed.

**Found by.** An independent tester of the core.

**Cause.** No node that is being drained is given a fragment, so the writer found no holder and gave the chunks up.

**Fix.** If there is no other holder, it writes them to its own drives. Its drain then waits until it has handed them over.

**Test.** `what_is_appended_while_every_host_is_being_drained_outlasts_a_stop`.

**Cost.** None. Such chunks have no parity, as on any single host.
