# Nobody made up for a dead home that was draining or owned no shard

**How it showed.** A host that had just restarted, or was being drained, appended to eight sessions and was killed for good. They went on elsewhere without a miss. After a clean stop of the whole cluster they had no blocks.

**Found by.** An independent tester of the disk tier.

**Cause.** [Later homes](dead-writer-leaves-a-hole.md) and [the owners of forks](dead-forker-leaves-no-reference.md) knew of a death only by a takeover or a restart. [Repair had made the same mistake](host-without-shards-dies-unnoticed.md).

**Fix.** Each node pings the members that own no shard (`store::disk::shardless`). One that misses two pings seems dead, like one that has lost its shards. The holders' own pings would not do: they go only to the neighbours of their stripes.

**Test.** `what_a_draining_home_had_queued_is_written_although_it_stays_dead`.

**Cost.** A ping a second from each node to each such member. One that has stopped cleanly looks the same, so a rolling restart may search twice for each session that a host has handed over.

**What is left.** It takes two to four seconds. A node that is stopping itself does not look, nor does one without drives that has never searched the others' or had a chain.
