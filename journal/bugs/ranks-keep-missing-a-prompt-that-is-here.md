# After a rewind, ranks kept missing a prompt that was on their host

**How it showed.** They found two blocks of eight for 15 to 45 s, although another session had all.

**Found by.** An independent tester (a model).

**Cause.** A search preferred the versions that the engine had found before, however few were left.

**Fix.** Only a rank that is behind another takes a shorter prefix for their sake.

**Test.** `test_ranks_find_a_prompt_in_another_session_after_a_rewind` and `test_a_late_rank_misses_the_search_whose_version_the_first_has_left_behind` in `python/tests/test_ranks.py`.

**Cost.** One more search, once.
