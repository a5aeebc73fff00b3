# A rolling restart on a full etcd lost sessions

**Seen:** etcd was over its quota, so nodes could join but no shard could change hands. Each restarted node said that it was ready, so the next was restarted too. 12 of 40 sessions were lost.

**Found by.** The independent audit of racks, readiness, policies and the picker.

**Cause:** readiness asked whether every slot had an owner, and not whether that owner was the node's own former life.

**Fix:** a node is not ready while any group names an earlier life of it, as owner or as backup (`Directory::is_settled`). Other nodes' dead lives do not count, so one stuck shard does not make every node unready.

**Test:** `a_node_is_not_ready_while_a_group_names_its_former_life`.

**Cost:** a restarted node is ready a few leases later after a crash. It stays unready while one of its former shards waits for another host, or for etcd.
