# A node that had said that it was drained was given a shard

**How it showed.** In the simulator, with watches that lag by up to 3 s and another host's death during the drain. In 22 of 300 seeds the node was in a group after it had said that it was drained.
Stopping it then would have cost a backup, or a takeover if it had just been asked to take a shard.

**Found by.** The developer who fixed [the half-known split](half-known-split.md), by reading.

**Cause.** A drain counted only the configurations that its node knew to be issued. And nothing kept an owner that had not heard of the drain from choosing the node later.

**Fix.** It also counts the shards that the node has set out to take, and the configurations that are staged on it. None is issued before all its members have staged it, so none is overlooked.
Once nothing is left the node has *retired* (`Directory::has_retired`), and answers no beat and stages nothing. Such an owner finds it silent, and chooses another backup.

A node that refused to stage as soon as it drains would still answer beats for its other seats, and would be chosen again and again.

**Tests.** `no_shard_is_given_to_a_node_that_has_said_that_it_is_drained` and `a_node_is_not_drained_while_it_may_yet_get_the_shard_that_it_has_set_out_to_take`, in the simulator.

**Cost.** An owner that has not heard of the drain waits a lease for the node. After `--undo` the node is no backup until it has heard of that itself.
A drain waits for a shard whose handover to the node is stuck, until that shard has a new configuration. A stop waits 8 s for that at most.

**Limit.** A drained node still takes its turn at beginning a shard anew whose group is lost, and then hands that over.
