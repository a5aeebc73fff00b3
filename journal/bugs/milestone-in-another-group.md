# A milestone was written where its session did not look

**How it showed.** `hybrid` had tails of 1,920, 2,939 and 12,352 ms beside `workday`'s 424, 506 and 395, and missed blocks in two of the three runs. It had not been run since stripes came to name drive groups.

**Wrong guesses.** It sent 190 messages a turn, so the reconciler was suspected. With 49 the tail was as long. Turns failed with `Moved`, so unwritten states were thought to fill memory. They took 2% of it.

**Cause.** The sizes of memory's queues showed it: 54 MB could be evicted, and one chunk of 48 kB was an only copy. A session keeps to its group, but a milestone's chain chose its host's own.
Memory has one stripe for each chunk, so the audit asked the session's group, which had nothing. When that chunk came to be evicted, turns waited while its session was moved, which did not free it.
If it was still the latest state, it was lost to its session.

**Fix.** A chunk that this node has yet to write keeps its group in every record that comes to list it.

**Test.** The story `a_milestone_is_written_where_its_session_looks_for_it`. [The figures after the fix](../state-is-not-a-cut.md#after-drive-groups) are with the design.

**Left.** A chunk that is already written may still be listed under a second group, as when a session adopts it. It is then written to both, but memory audits only the first.
