# A local cluster was ready before its drive groups were recorded

**How it showed.** `a_local_cluster_is_ready_only_once_its_drives_are_open` failed in one run of the suite.

**Cause.** With [recorded groups](../drive-groups.md), a node's drives are ready only once etcd has their group. `LocalCluster::wait_ready` took a shortcut: any capacity in a node's status counted as ready.
That is so one write to etcd earlier. Fragments that were written in that gap went to a stripe without a record.

**Fix.** It always asks the node whether its drives are ready, as `/readyz` does. The test is unchanged.
