# A drained host that had stopped failed every stop of the cluster

**How it showed.** Once the other nodes had restarted, holders of weights exited with 1, and said that it had announced no stop.

**Found by.** An independent tester (a model).

**Cause.** The mark `stopping` also means that a drain ends with the process, so a drained member never got it, and a drain cleared it.

**Fix.** A second mark, `ending`, announces the stop of such a member.

**Test.** `a_whole_cluster_stops_well_beside_hosts_that_were_drained_before_or_after_their_stop`.

**Cost.** A new field in a member's record. A drained host that an earlier release has stopped lacks it, until it is started or forgotten.
