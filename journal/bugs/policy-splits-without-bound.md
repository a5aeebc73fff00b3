# A policy could split shards without bound

**How it showed.** Three rounds made 6,000 shards on 4 nodes, and a failover then took 5 s.

**Found by.** The independent audit of racks, readiness, policies and the picker.

**Cause.** Only the default policy had a limit.

**Fix.** The coordinator refuses a split that would make more than 64 shards for each member, counting the splits under way. Shards of more
than half a fair range are exempt: they are few, and cannot be handed over whole.

**Test.** `a_policy_cannot_split_shards_without_bound`.

**Cost.** A cluster at the limit cannot split a hot shard.
