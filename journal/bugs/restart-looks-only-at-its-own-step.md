# A rolling restart looked only at the nodes that it had just restarted

**How it showed.** It restarted the holder of a version's last copy during a repair, went on beside a dead node of another rack, and stopped all hosts of a cluster in one zone at once. It exited with 0 each time.

**Found by.** An independent tester (a model).

**Cause.** It checked the named nodes once, and then only each step's own. It never asked what the rest could outlast.

**Fix.** Each step needs a fresh `WholeCluster`: every member says that it is whole, and etcd lists a running process for every part of every version. A rack goes at once only if that shows it to be dispensable, and otherwise host by host.

**Test.** `a_cluster_in_one_rack_restarts_a_host_at_a_time`, `a_restart_neither_begins_nor_goes_on_beside_a_dead_node_that_it_was_not_given`, `a_restart_that_empties_disks_waits_until_weights_have_their_copies_again`.

**Cost.** Each step asks every node and looks up every version. One dead node holds up any restart until it is started, forgotten or expired. A cluster's only host is refused.
