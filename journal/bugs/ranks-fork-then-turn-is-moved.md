# Ranks that forked and then began a turn got different handles

**How it showed.** If one rank made both calls before another had made the first, their append was `Moved`.

**Found by.** An independent tester (a model).

**Cause.** The node kept only a session's latest open, and dropped the count at a call of another kind.

**Fix.** `Opens` counts each kind of open apart.

**Test.** `ranks_that_fork_and_begin_a_turn_one_after_the_other_get_one_handle` in `crates/simcluster/tests/stories/rank_outcomes.rs`.

**Cost.** None.
