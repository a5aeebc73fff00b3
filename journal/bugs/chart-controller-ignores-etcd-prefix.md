# The chart's controller drained nothing under another `etcd_prefix`

**How it showed.** Tainted machines were not drained, and the log was silent.

**Found by.** An independent tester (a model).

**Cause.** Since the controller drains through etcd it needs the prefix, which the chart did not give it. A member that etcd lacked seemed to need nothing.

**Fix.** The chart passes the prefix on, and the controller warns of a member that etcd does not list.

**Test.** `test_the_controller_gets_the_nodes_prefix_in_etcd`.

**Cost.** One more read for each change.

**Wrong guesses.** None.
