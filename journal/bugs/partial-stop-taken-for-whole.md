# A stop of most hosts was taken for a stop of all

**How it showed.** Four of five hosts got SIGTERM while the fifth was paused. All exited with 0, with the only copies of saved versions.

**Found by.** An independent tester (a model).

**Cause.** Unless a third of the hosts were silent, or once 32 had left, the rest counted as stopping.

**Fix.** Every other member must have announced its own stop, by a mark in etcd or by word. Word is carried to the first members that still run, in the order of their keys, and each passes on what it has heard before it ends. So a large cluster needs neither etcd nor a message between every pair.

**Test.** `a_stop_of_all_hosts_but_a_paused_one_is_no_stop_of_the_whole`, on 5 and 36 hosts, and `more_hosts_than_each_tells_of_its_stop_all_end_well_without_etcd`.
The two tests `a_whole_cluster_stops_well_…` demanded 0 beside a paused or dead holder. They now demand that the last holder fails and names the version, and that all others end well.

**Cost.** If any member is dead and has neither expired nor been forgotten, holders take 8 s longer to stop with the rest, and exit with 1. So it is beside a drained host that stopped before their present lives, since it has no mark.
