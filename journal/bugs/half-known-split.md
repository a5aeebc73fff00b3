# A node that knew half of a split skipped the other half

**How it showed.** It has not, on real processes. In 36 drains during splits, no node that had said it was drained took that back.

**Found by.** The developer who fixed [the listing during a split](listing-during-a-split-skips-a-shard.md), by reading the other walks over all shards.

**Cause.** With only the lower half of a split, a node's shards leave a gap.
`take_over` in `disk_keys.rs` dropped the chains in it, whose keys were then not read from disk again. A drain's `remains` did not count a seat in it.

**Fix.** `take_over` keeps its request until every slot has a known owner (`Topology::owned_spans`). A gap counts as one backup seat (`Topology::backup_seats`).

**Tests.** `the_owners_of_all_slots_are_known_only_once_a_split_leaves_no_gap` and `a_backup_that_has_left_the_lower_half_of_a_split_may_still_have_a_seat_in_the_upper`. They cover those two functions, not their use.

**Cost.** A drain or a stop waits until its node knows the rest of a split. A stop waits 8 s for that at most.

**A sibling.** A node could also [be given a shard after it had said that it was drained](drained-node-is-given-a-shard.md).
