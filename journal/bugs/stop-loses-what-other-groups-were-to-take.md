# Holders exited before other hosts' last writes

**How it showed.** On more hosts than a stripe is wide, a clean stop of all lost a busy node's appends and states. So it did for a transient host whose signal came a second late.

**Found by.** An independent tester (a model).

**Cause.** A session keeps its group, which need not include its home. Holders waited only for transient hosts that had been signalled.

**Fix.** Once it has saved its shards, each node asks the others whether they still write, and keeps its drives open until none does. That question also has them write what they have put off. If only all holders of one of its groups stop, it does so for 3 s at most. In a large cluster it asks those with which it has a link.

**Test.** `a_stop_of_the_cluster_waits_for_writes_to_other_groups` and `a_stop_of_the_cluster_has_a_transient_host_write_before_its_own_signal`.

**Cost.** Every node stops as late as the slowest writer, within the same 20 s. A silent member adds a second.
