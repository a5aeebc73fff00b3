# A fork brought an erased tenant's blocks back

**How it showed.** A node was paused during `tenants erase`, with a fork waiting in its socket. It went on and committed the fork, and every host served the erased blocks as confirmed.
A fork that had timed out before the erasure began could land after it too, although every node had been reached.

**Found by.** The outside checker, and two independent testers (models).

**Cause.** Only the calling node refused a tenant's writes, and only once it had heard of the erasure.

**Fix.** An erasure first logs its version of the rules in every shard. Each write of a tenant carries the version up to which its node had *followed* that tenant's erasures, and a shard cancels one that is behind.
A node has followed once its earlier writes have ended and the directory has confirmed or removed each of its copies. Until then it refuses the tenant's calls.
A shard remembers 1,024 tenants, and one version for all others. A lost shard takes that from the rules. The command now also names a node that has missed only its first round.

**Test.** `a_host_that_has_not_heard_of_an_erasure_lists_none_of_its_blocks_again`, and `an_erasure_cancels_the_writes_of_nodes_that_are_behind_however_many_others_follow_it`.

**Cost.** One number in each request, one commit in each shard for an erasure, and up to 16 KiB in a shard's state. A node that has missed an erasure stores nothing for that tenant until it reaches etcd.

**Wrong guesses.** None was built. A count for each tenant in every shard would have grown for ever, and a check in the owner's memory would not have outlasted a takeover by the node that was away.
