# A failed open costs later turns their hits

**How it showed.** After an open has failed on all ranks, their turns miss a rewritten session for 16 s.

**Found by.** An independent tester (a model).

**Cause.** `Rounds::end_open` leaves the round in doubt, so no new one begins. It came with the fix for [ranks-turns-mix-versions](ranks-turns-mix-versions.md).

**Fix.** None yet.

**Test.** `known_issues/failed-open-costs-later-turns.py` is expected to fail.

**Cost.** None.

**Wrong guesses.** None.
