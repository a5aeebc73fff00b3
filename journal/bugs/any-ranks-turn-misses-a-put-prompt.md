# A turn stopped at blocks of another number of ranks

**How it showed.** Four ranks with `any_ranks` missed a local prompt, in a session that two had begun without it.

**Found by.** An independent tester (a model).

**Cause.** Those blocks count as missed, and a turn takes a miss for holders that have failed, so it did not go on by keys.

**Fix.** A view knows that it ends at such a block. The turn diverges there, with or without `any_ranks`.

**Test.** `test_a_turn_with_any_ranks_replaces_blocks_written_without_it[4]` in `python/tests/test_ranks.py`.

**Cost.** One search by keys.
