# The first rank's death gave the others a `ValueError`

**How it showed.** Rank 0 was killed during an append that adopted blocks. The others were told that the blocks were not in their views.

**Found by.** An independent tester (a model).

**Cause.** A joint write runs with rank 0's pins and drafts, which end with its connection.

**Fix.** If that rank has left, `Invalid` becomes `Unavailable`. Nothing has been written by then.

**Test.** `the_first_ranks_death_amid_an_append_is_no_fault_of_the_others_arguments` in `crates/simcluster/tests/stories/rank_outcomes.rs`.

**Cost.** None.
