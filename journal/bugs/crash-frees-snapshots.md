# A crash freed snapshots that nothing pressed on

**The problem.** A fork that has appended nothing [counts as evicted](../freeing-idle-records.md#forks) once eviction has ended a session that was used later. Any empty session with a living home passed for such evidence.
So did one whose host had crashed, and which an engine had opened elsewhere and then abandoned. In a cluster that had never evicted anything, the snapshot of a running conversation was then freed with all its blocks in memory.

| how to tell eviction from loss | verdict |
|---|---|
| No former holder is proved dead | A host that restarts and opens the session again leaves no former holder |
| The copy has a reference to its last chunk | Written first. A resolve that misses takes a reference too |
| The drives have reported an eviction, or the emptied copy had been appended to | Chosen |

If such a hint is lost, the next evicted session serves instead. So a mistake now only keeps a record longer.

## So did real eviction

That fix left the larger half. Any busy cluster evicts all the time, so there a snapshot of a running conversation went after ten or twenty minutes, with every block in memory. 765fa00e kept it.
The mistake was to take a shortage of bytes as the reason. Freeing such a fork gains no byte, only entries of its shard.

| rule | verdict |
|---|---|
| Never free a snapshot, as 765fa00e did | Abandoned forks of a living prompt fill their shard, and every append there is then `Full` for good |
| Free those that are older than a day | Still a loss that nothing calls for, and no bound at a high rate |
| Free any idle one while snapshots crowd the shard | Young records are looked at most often, so they would go first |
| The same, but only those that eviction has overtaken | Chosen |

The first threshold was a sixteenth of a shard: 262,144 entries. That still freed snapshots in a shard which was 94% empty, and so had nothing to gain.
They now go only while they are what leaves the shard under a quarter of its room: about 12,500 forks of a prompt of 250 chunks, in each shard. A cluster that never evicts frees none, as before.
Some such point must exist. A shard is finite, and forks can be abandoned without end, so it must at last either refuse live conversations' appends or evict. Sharing the forks' lists would only move the point. A pin keeps a snapshot beyond it.
The quarter is reasoned and not measured: a record is looked at only as its age doubles, so eviction lags.
Sessions without any block keep the earlier rule, since they have nothing to lose.

**Tests.** `a_snapshot_stays_when_a_crash_and_no_eviction_has_ended_a_later_session` failed without the first fix, and `a_snapshot_stays_while_eviction_ends_later_sessions` fails without the second.
The stories of endless traffic required that 250 snapshots go, which was the loss. They now open empty sessions in their place. The threshold is beyond a quick story, so `protocol::idle::tests` tests it.

That last rule [was a loss too, and is gone](snapshots-freed-in-crowded-shard.md).
