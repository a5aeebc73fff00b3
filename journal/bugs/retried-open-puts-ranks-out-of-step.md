# A repeated open put ranks out of step

**How it showed.** One rank was refused and repeated its open. Another came later and succeeded at once. In the next turn they got different handles.

**Found by.** An independent tester (a model).

**Cause.** The failed open stayed in the count, although the late rank never saw it, and so never repeated it.

**Fix.** A failed open leaves the count when another takes its place.

**Test.** `ranks_stay_in_step_after_one_has_repeated_a_failed_open` in `crates/simcluster/tests/stories/rank_outcomes.rs`.

**Cost.** If the second open was no repeat, and the late rank makes both, it supersedes the first rank's handle. Their append fails, and the count starts again.
