# Many sessions on a node made handovers storm

**Seen:** four hosts held a million empty sessions, in an unoptimised build on a busy machine. After one host's restart, the shards changed hands about ten times a second, and that did not end.

**Found by.** Not recorded.

**Cause:** for each new configuration of any shard, every node hashed the names of all its copies in one go, to find those of that shard. A few such passes outlasted a lease, which caused the next configurations.

**Fix:** the shards are noted, and one task makes one pass for all that have gathered. It lets other tasks run after each 1,024 copies (`upkeep::walk`), and so does the periodic sweep.

**Test:** `a_walk_over_many_copies_lets_other_tasks_run_and_misses_none`. The storm itself takes minutes to set up, and has no test. By hand, the same cluster was then quiet within 3 s of the restart.

**Cost:** none. Staging a shard, and the sweeps for orphans and chains, still pass over all its sessions at once. With a million, its takeover took 15 s there, during which the other shards changed hands about six times each.
That was [fixed later](crowded-shard-unseats-others.md).
