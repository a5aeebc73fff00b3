# One shard that is down stops an adapter's puts

**How it showed.** While one shard is down, an adapter for a hybrid skips its puts to healthy shards too.

**Found by.** It was an admitted fault, which an independent tester (a model) then showed.

**Cause.** The script's first lines have it.

**Fix.** None yet.

**Test.** `known_issues/one-down-shard-stops-all-saves.py` is expected to fail.
