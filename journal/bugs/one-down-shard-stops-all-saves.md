# One shard that is down stops an adapter's puts

**How it showed.** While one shard is down, an adapter for a hybrid skips its puts to healthy shards too.

**Found by.** It was an admitted fault, which an independent tester (a model) then showed.

**Cause.** An adapter has one breaker for all puts, and each put that waited in vain for its shard opened it.

**Fix.** [A put takes another shard](../plain-puts.md). With two of five hosts paused, transformers then skipped none of 60 saves.

**Test.** The story `a_put_waits_for_a_silent_shard_only_once`.
