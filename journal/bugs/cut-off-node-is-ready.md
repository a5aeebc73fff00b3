# A node that reached no peer was ready

**How it showed.** A node that was cut off from its peers, but not from etcd, failed every open. `/readyz` gave 200 and `doctor` passed.

**Found by.** The independent audit of racks, readiness, policies and the picker.

**Cause.** Readiness looked at the backups of the node's own shards, and the others had taken those.

**Fix.** `Situation::is_isolated`: a node is not ready if it hears no other host and may not be alone. Nor is it if it owns no shard, and hears none of
the owners among its candidates for backups. That covers one of two hosts, and a rack that is cut off.
Nodes answer beats whether or not they are ready, so a cluster still starts. A lone node has no candidates and stays ready.

**Test.** `a_node_that_reaches_only_the_store_is_not_ready_once_it_has_lost_its_shards`.

**Cost.** A node that joins is ready a beat later. No message was added.
