# With `any_ranks`, a turn appended what no keys found

**How it showed.** Two ranks began a session without the flag, and went on with it. No search by keys then found any of its blocks.

**Found by.** An independent tester (a model).

**Cause.** The turn took the old blocks, whose stored keys have the number of ranks, and appended plain keys after them.

**Fix.** A turn diverges at the first block whose key is not stored as its own are, and replaces it. A read by name still gives it.

**Test.** `test_a_turn_with_any_ranks_replaces_blocks_written_without_it[2]` in `python/tests/test_ranks.py`.

**Cost.** Such a session is computed once more.
