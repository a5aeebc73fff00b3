# A transient node without drives wrote nothing

**How it showed.** Its sessions were lost with it, and at a clean stop of the cluster.

**Found by.** An independent tester (a model).

**Cause.** A node gave chunks a stripe, founded a group and made its last writes only if it had a `cache_disk`.

**Fix.** A transient node does all three once any group is recorded.

**Test.** `a_transient_host_without_drives_writes_to_those_of_the_others`.

**Cost.** The others' drives take its writes.
