# A refused write made every stop take 20 s

**How it showed.** With drives full of pinned sessions, each node of a stopping cluster waited for its deadline.

**Found by.** An independent tester (a model).

**Cause.** Each of the holders' last calls, 50 ms apart, queued the refused chunks again.

**Fix.** They are repeated at most every 5 s.

**Test.** `writes_that_the_drives_refuse_do_not_hold_up_a_stop_until_its_deadline`, in simulated time.

**Cost.** None.

**Wrong guesses.** None.
