# A repeated put was no use for a retention

**How it showed.** A tenant's blocks were deleted a moment after a put of them was acknowledged.

**Found by** an independent tester (a model).

**Cause.** A put whose keys were all in memory answered from there, and renewed nothing.

**Fix.** Such a put counts as a hit.

**Test.** The story `tenants::a_retention_counts_from_the_last_put`.

**Cost.** Those puts are reported to the shard in batches, as hits are.

**Wrong guesses.** None.
