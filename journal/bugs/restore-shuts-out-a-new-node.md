# A node that came before the restore was refused after it

**How it showed.** etcd and one node lost their disks. The node's unit started it before the restore, so it founded a cluster in the empty etcd. After `restore --replace` it refused the restored cluster, however often that was restored again. With three hosts, the cluster then never served.

**Found by.** An independent tester of the operator's tools.

**Cause.** Its watermark named the discarded cluster, of which the restore left no trace.

**Fix.** A restore notes the id of the cluster that it discards, if that has no shards and so has never served. A node of that cluster joins the restored one, unless it has known a model.
At first any discarded cluster was noted. An independent tester of the fix showed that the nodes of a cluster that was replaced by mistake then joined the wrong one, and refused their own afterwards.
So if enough new nodes came early to serve, they stay out on purpose: nothing tells them from such a cluster. The runbook says how to let them in.

**Test.** `a_new_node_that_came_before_the_restore_joins_the_restored_cluster` and `no_node_joins_the_backup_of_another_cluster_that_has_replaced_its_own`.

**Cost.** One empty key in etcd for each such restore.
