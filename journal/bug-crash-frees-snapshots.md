# A crash freed snapshots that nothing pressed on

**The problem.** A fork that has appended nothing [counts as evicted](freeing-idle-records.md#forks) once eviction has ended a session that was used later. Any empty session with a living home passed for such evidence.
So did one whose host had crashed, and which an engine had opened elsewhere and then abandoned. In a cluster that had never evicted anything, the snapshot of a running conversation was then freed with all its blocks in memory.

| how to tell eviction from loss | verdict |
|---|---|
| No former holder is proved dead | A host that restarts and opens the session again leaves no former holder |
| The copy has a reference to its last chunk | Written first. A resolve that misses takes a reference too |
| The drives have reported an eviction, or the emptied copy had been appended to | Chosen |

If such a hint is lost, the next evicted session serves instead. So a mistake now only keeps a record longer.

**What stays.** Real eviction on any host still ends an older snapshot of that namespace, while its parent is in use. Pin a snapshot that must outlast that.

**Tests.** `a_snapshot_stays_when_a_crash_and_no_eviction_has_ended_a_later_session` fails without the fix. The two stories of endless forks show that evictions still count.
