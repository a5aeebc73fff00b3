# One rank was shed, and the others waited for it

**How it showed.** In overload one rank's `turn` was shed and another's succeeded. Its append waited for its whole timeout.

**Found by.** An independent tester (a model).

**Cause.** The node forgot an open that had failed, so the next rank began its own, through an idle gate.

**Fix.** A failed open is kept like any other, and is the outcome for every rank.

**Test.** `an_open_that_is_refused_to_one_rank_is_refused_to_all` in `crates/simcluster/tests/stories/rank_outcomes.rs`. Its refusal is a fork of nothing, which takes the same way as a shed open.

**Cost.** A rank that is up to 15 s late gets an error whose cause may have ended.
