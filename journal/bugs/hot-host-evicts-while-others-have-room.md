# A hot host evicted whole sessions while the others had room

**How it showed.** In `check --memory snug`, with all turns on one host and no fault, sessions took at most 101 of 160 MiB. Some 17 appends waited for their limit of 4 s, and 9 of those sessions were then missed whole.
A script with 46 agents on five hosts of 32 MiB, which sent all turns to one host for 7 s in 10, missed in 10 of 10 runs.

**Found by.** `tensorkeel check`. The outside check of the promises had seen such evictions too, in its profile `snug`.

**Cause.** A throwaway patch logged each survey and each eviction of an only copy. In those that were read, the peers had 12 to 20 MiB each, and every session on the host was either pinned by its fetch or waiting for memory for its own append.
A round never moved a session of the second kind, since its append would fail. So nothing could move, and no call could end. When the wait was over, one of the waiting calls evicted one of those very sessions.

The first such standstill lasted for the second in which a round is retried. A session that is pinned only in part renews that second, up to the limit of 4 s. That would explain the long appends, but no trace has shown one.

**Fix.** If a round finds nothing else to move and a peer has ample room, it moves one session that is waiting to grow, the largest. It does so only while another reservation waits, which could evict that session.
At first it did so at once. An independent tester of the fix saw 13 of 20 appends fail that only had to wait 200 ms for a turn's view. While such a view may make room, it now waits half a second, and none of those fails.

**Tests.** `one_of_the_sessions_that_all_wait_to_grow_moves_away_rather_than_be_evicted`. `a_session_that_waits_to_grow_stays_if_nothing_would_evict_it` guards the limit, and `a_session_that_waits_to_grow_moves_only_once_a_turns_view_has_had_time_to_end` the wait.

**Cost.** The append of the session that moves gets `Moved`, and its engine must open it again. The script had 139 such errors in 9,902 appends before, and 113 to 155 in 6,800 to 12,102 after.
