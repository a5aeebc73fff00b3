# Snapshots were freed in a crowded shard

**How it showed.** 204 forks of a prompt of 16,384 chunks filled four fifths of a shard, and a later session was evicted. Three minutes later the first 17 forks had been freed, with every block in memory.

**Found by.** It was [an admitted fault](../admitted-faults.md). An independent tester (a model) showed it on real processes.

**Cause.** Such forks [counted as empty](crash-frees-snapshots.md) while they crowded their shard, so that appends there were not refused. Release 0.1.0 kept them.

**Fix.** The rule is gone. It had been narrowed twice, and each threshold only moved the loss. A snapshot stays for as long as any of its blocks does.

**Test.** `a_snapshot_stays_although_snapshots_crowd_its_shard_and_eviction_has_ended_a_later_session`. Its predecessor required the loss.

**Cost.** Forks that are abandoned without an append or a lifetime can fill a shard while their prompt stays in use: about 16,700 of a prompt of 250 chunks.
Writes there are then `Full` until some are freed, as in 0.1.0.

**Wrong guesses.** Refusing forks early would keep room for appends. But it lowers the documented size of a shard, which `large_shards.rs` fills with forks.
