# A key was served in its earlier version, through a branch

**How it showed.** A prompt was stored again while its writer and a host with a branch of it were down. A minute after their return, healthy hosts were given the earlier version.

**Found by.** An independent tester (a model), from an admission in the journal.

**Cause.** A search follows the deepest chain first, and fetched what that had inherited. Whether those keys had been stored again was asked only afterwards.

**Fix.** A search asks first. It needs no question if the chain that put the chunk has just been listed too, which is usual. If a shard does not answer, the rest is `shed`.

**Test.** `no_host_is_given_a_replaced_version_through_a_branch_whose_holder_was_away`.

**Cost.** Otherwise a fetch through a branch takes a lookup, and a read of each chain that it has inherited from. It misses those blocks while one of their shards is down.

**Wrong guesses.** None.
