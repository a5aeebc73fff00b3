# A rewind of a short session put no milestone

**How it showed.** After a rewind to under sixteen states and a crash, a hybrid had no state at all.

**Found by.** An independent tester (a model).

**Cause.** A rewind counted as growth from zero, which still had to pass sixteen states.

**Fix.** The first state after a rewind is always a milestone.

**Test.** The story `the_state_after_a_rewind_is_a_milestone_however_short_its_session`.

**Cost.** One state is written for each rewind of a short session.
