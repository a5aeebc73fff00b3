# Snapshots are freed in a crowded shard (open)

**How it shows.** 204 forks of a prompt of 16,384 chunks filled four fifths of a shard, and a later session was evicted. Three minutes later the first 17 forks had been freed, with every block in memory.

**Found by.** It was [an admitted fault](../admitted-faults.md). An independent tester (a model) showed it on real processes.

**Cause.** Such forks [count as empty](crash-frees-snapshots.md) while they crowd their shard, so that appends there are not refused. Release 0.1.0 kept them.

**Test.** `known_issues/snapshots-freed-in-crowded-shard.py`, which is expected to fail. It takes four minutes. With half as many forks, none is freed. No fix was tried.
