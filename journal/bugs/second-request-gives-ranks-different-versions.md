# A second request gave ranks different versions

**How it showed.** One rank resolved a prompt twice. Its blocks were freed between another rank's two searches, and that one got other versions.

**Found by.** An independent tester (a model).

**Cause.** One bit said that a rank was ahead, so the late rank's first search made them even.

**Fix.** `Leads` counts up to 15 answers for each rank. If the foremost rank goes on to a new version, the others miss in the searches for which it had the old one.

**Test.** `test_a_rank_that_is_several_searches_behind_gets_no_other_version` and `test_a_late_rank_misses_the_search_whose_version_the_first_has_left_behind` in `python/tests/test_ranks.py`.

**Cost.** 32 more bytes for each key. If a version is gone, a rank misses as often as it is behind.
