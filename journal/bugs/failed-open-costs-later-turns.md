# A failed open cost later turns their hits

**How it showed.** After an open had failed on all ranks, their turns missed a rewritten session for 16 s.

**Found by.** An independent tester (a model).

**Cause.** Any failed open left the round in doubt, so no new one began. It came with the fix for [ranks-turns-mix-versions](ranks-turns-mix-versions.md).

**Fix.** The count of opens is in doubt only while the ranks differ in which of them have failed. Rounds now also end while turns fall back. Such a turn has no handle to tell its round, so it is held to all of them.

**Test.** `an_open_that_has_failed_for_all_ranks_costs_their_later_turns_nothing`, which failed before, and `an_open_that_has_failed_for_some_ranks_splits_no_later_turn`.

**Cost.** A turn that has fallen back misses a block of which an earlier turn has had another version in the last 16 s.

**Wrong guesses.** None.
