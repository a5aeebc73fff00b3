# A load whose version was deleted waited out its timeout

**How it showed.** An engine loaded `latest` while the alias was moved and the old version deleted. It stood still for 30 s with its memory held, and got `Unavailable`.

**Found by.** An independent tester of the operator's tools.

**Cause.** A stalled load looked its version up every 2 s, and dropped the `Miss`.

**Fix.** Whoever waits for a shard gets `Miss` once every load that wants that shard has stalled and found its version gone. A load that still advances goes on, and shards that have arrived stay.

**Test.** `a_load_whose_version_is_deleted_under_it_misses_and_keeps_what_it_has`.

**Cost.** A load of a deleted version that stalls for 2 s misses, although a peer's memory might have fed it later.
