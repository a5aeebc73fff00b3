# A joined search ignored a rank's lag

**How it showed.** One rank's second search was joined with another's first, which so got another version than the first rank had.

**Found by.** An independent tester (a model).

**Cause.** A search of all ranks skipped the agreement.

**Fix.** [Bindings](../one-version-for-all-ranks.md) cover every search, and reads by name too.

**Test.** `a_joined_search_keeps_a_late_rank_to_the_first_ranks_version` in `crates/simcluster/tests/stories/rank_outcomes.rs`, and the model in `ranks::bindings`.

**Cost.** Joined searches take a pass over their keys.
