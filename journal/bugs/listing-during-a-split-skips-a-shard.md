# A listing during a split omitted or doubled sessions

**How it showed.** With no fault, listings during splits gave 293 of 300 sessions, or 125 of 120. A namespace's drop freed 118 of 120 and succeeded.

**Found by.** Not recorded.

**Cause.** A node learns the parts of a split one by one. With only the lower one, its shards leave a gap, for which nobody was asked. With only an upper one, they overlap the old whole, and those slots were asked for twice.

**Fix.** `Topology::spans` cuts all slots at the start of each known shard, so each is in one span. Listings, drops and a drop's search for branched chains go by those, and wait for a shard that they do not know yet.

**Test.** `the_spans_have_every_slot_once_whichever_part_of_a_split_is_known`. It covers the spans, not their use: on real processes the bug is a race.

**Other walks.** Lifetimes, quotas and `forget` do not ask all shards. The sweeps go through a node's own shards again and again. [Two others](half-known-split.md) had the same gap.

**Cost.** A listing waits until its node knows the rest of a split. One on a cluster that has no shards yet waits for them, where it was empty.
