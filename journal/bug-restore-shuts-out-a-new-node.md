# A node that came before the restore was refused after it

**How it showed.** etcd and one node lost their disks. The node's unit started it before the restore, so it founded a cluster in the empty etcd. After `restore --replace` it refused the restored cluster, however often that was restored again. With three hosts, the cluster then never served.

**Found by.** An independent tester of the operator's tools.

**Cause.** Its watermark named the discarded cluster, of which the restore left no trace.

**Fix.** A restore notes the id of the cluster that it discards. A node of that cluster joins the restored one, unless it has known a model. That exception keeps saved weights out of a cluster that has replaced theirs by mistake.

**Test.** `a_new_node_that_came_before_the_restore_joins_the_restored_cluster`.

**Cost.** One empty key in etcd for each restore with `--replace`.
