# Stripes stayed wide while one of four hosts was out

**How it showed.** One of four hosts was drained, killed or restarted without drives. However much later one more host stopped, 3 to 24 of 24 sessions were missed. So it was with a drained rack of three.

**Found by.** An independent tester of the operator's tools.

**Cause.** Holders took the layout that a chunk should have from all members, until one was forgotten. So it stayed 3+1, for which three hosts have no place.

**A first fix was undone.** It counted a member as out once it had been stopped, silent, draining or without a working drive for `repair_after`, and cut chunks anew until the drives were full.
An independent tester of it found that it made plain use worse, where this bug takes the absence of two hosts:

| with that fix | without it, and now |
|---|---|
| A drain of drives that were 64% full stalled in 8 of 9 runs, since the narrower chunks took its room | it ends |
| After one SIGTERM drives that were 55% full filled up, and the next appends evicted 5 or 6 of 22 sessions | none is evicted |
| A host that returned meanwhile left chunks in both layouts: over 210 fragments | 160 at most |

**Fix.** A member is *out* once it has been stopped, silent, without a working drive, or drained to its last fragment for `repair_after` on end (`Outages`). Answers to pings say how full the drives are.
Silent and draining members are pinged even if they are passed over. Cutting anew for the others is a precaution, and gives way to all else:

- It is a fragment's step only if there is no other, so repairs and moves go on as if nobody were out.
- It waits while any member is still handing fragments over, or one of the new holders is half full.
- The first new fragment is refused if it would fill over half of the drives or of a quota. The others then are not sent, so no chunk is left half cut for that.
- A wide fragment goes once a whole narrower set has been read back from one holder in each rack, also if the member is back by then.

A chunk that a fork shared could keep a wide fragment until the next periodic round, since each survey gave one session its reference back. A holder now lists such a session again, and comes back to what stayed.

**Test.** The four in `disks` whose names begin with `stripes_`, those in `disk::tests::narrowings`, and `a_precaution_leaves_half_of_the_drives_and_of_a_quota_free`.
What forks kept shows in `chunks_that_forks_share_keep_no_wide_fragments_once_they_are_cut_anew`.

**Cost.** After such an absence chunks are written again in the background, and stay narrow. That takes an eighth more space on four hosts, and a third more on three.
It lies on fewer drives, which come to evict sooner: by up to a sixth of their size on four hosts, and a quarter on three. Chunks that are under way at the mark may exceed it a little.
Clusters with a host or rack to spare rewrite nothing. The answer to a ping has a new field.

**Limits.** A second loss within `repair_after`, or before a chunk has been cut anew, still costs misses.

**Still open.** Nothing is cut anew on drives that are over half full, as a cache's are in the steady state: `known_issues/full-drives-keep-stripes-wide.py`, which is expected to fail.
Three hosts need half of a chunk each to outlast one of them, where they have a third. So full drives would have to evict a third of their sessions for certain, against a second loss that may not come.
The first fix showed that even the free space is missed. What is appended meanwhile is written narrow. If a host stays out, replace it, or forget it so that all free space is used.

**No whole fix is possible.** Four full drives of size C hold 3 C of chunks. After two losses 2 C of drives are left, so a third of the sessions is missed whatever the layout.
The script asks for less, namely the eight most recent. That could be had by evicting the idlest for them, which is the trade that was undone above. So the issue stays open.

**Recorded groups keep that rule:** the planner narrows a group only onto drives that are under half full. The script still misses 8 of 8 sessions, and none in its control.

**Narrowing at any fill was tried too, and taken back.** It evicted up to a third of a full cache for each absence, and the script still missed 5 of 8. An independent tester (a model) then showed that pinned sessions keep the drives full for good: widening needs room, and new sessions were not written. It did close `failed-drive-without-room`.
