# Byte-hours fell while a node was silent

**How it showed.** A tenant's reading went down while the first shard's owner was paused.

**Found by** an independent tester (a model).

**Cause.** A listing added counts that only that node had.

**Fix.** A listing has them written first, and gives only what etcd has.

**Test.** `byte_hours_do_not_fall_whichever_node_is_silent`.

**Cost.** A listing may write to etcd, and waits up to 3 s for a silent owner.
