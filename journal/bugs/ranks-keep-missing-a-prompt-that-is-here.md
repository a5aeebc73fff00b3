# After a rewind, ranks kept missing a prompt that was on their host

**How it showed.** They found two blocks of eight for 15 to 45 s, although another session had all.

**Found by.** An independent tester (a model).

**Cause.** A search preferred the versions that the engine had found before, however few were left.

**Fix.** Once all ranks have had those versions, they are preferred only if the prefix is no shorter. Until then they still are: see `known_issues/lone-rank-misses-after-a-rewind.py`.

**Test.** `test_ranks_find_a_prompt_in_another_session_after_a_rewind` in `python/tests/test_ranks.py`.

**Cost.** One more search, once.
