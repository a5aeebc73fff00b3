# A change of `cache_stripe` evicted sessions

**How it showed.** From 3+1 to 4+2, drives that were 80% full lost a sixth of their sessions. It came with [an earlier fix](narrowed-group-never-repairs.md).

**Found by.** An independent tester (a model).

**Cause.** A whole chunk in 3+1 passed for a 3+2 that had lost a fragment, so cutting it anew was a repair, which evicts.

**Fix.** A chunk is taken to have had the least parity that its form may have.

**Test.** `more_parity_evicts_no_chunk_that_is_whole`, and `cutting_anew_is_a_repair_if_a_loss_has_left_less_parity_than_the_group_has`.

**Cost.** On full drives, a chunk in 2+2 or 3+2 whose group has another layout does not get its last parity back until it loses the other too.
