# One replica that reached no holder stalled a rollout

**Seen:** one host could not connect to the two holders. All five replicas of a rollout stuck at 79%.

**Found by.** The independent audit of saved weights.

**Cause:** its neighbours waited for its share, and it kept telling them that it was waiting too. The tracker ignored failures of feeds from holders, which have no place in the broadcast chain.

**Fix:** a replica says that it is `Stranded` when every holder of a shard that it must fetch has failed it twice, or when no holder is a member. The tracker sends it to the back, where the others feed it.
A timeout on waiting was rejected: a replica that wants only a late shard rightly waits for long.

**Tests:** `replicas_that_reach_no_holder_hold_up_nobody_and_are_fed_by_the_others`.

**Cost:** protocol: one more kind of `News`. While all holders are down, the replicas take turns at the front, with a new plan each time.

**A sibling.** A replica passed over a parent for good after two failures. If it reached no holder either, it never finished. It now tries the two by turns:
`a_replica_that_reaches_no_holder_returns_to_a_parent_that_has_failed_it`.
