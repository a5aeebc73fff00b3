# A shard that had answered again still counted as down

**How it showed.** After a partition, a host served freed blocks as `stale`, although their shard had since answered it. The story had been changed to accept that.

**Found by.** An independent review (a model) of the tests that had been loosened.

**Cause.** A shard's silence was the age of the oldest open request. One that the partition had lost stayed open until it was sent again.

**Fix.** An answer that ends a stall restarts the wait of the earlier requests.

**Test.** `blocks_without_a_link_that_are_bound_are_not_served_after_the_free_and_go_by_themselves`, with its first assertion and ten seeds.

**Cost.** One pass over a shard's open requests after each stall.
