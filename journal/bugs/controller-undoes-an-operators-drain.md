# The controller undid an operator's drain

**How it showed.** A drained host took part again after a taint came and went.

**Found by.** An independent tester (a model).

**Cause.** The controller took the drain of every tainted member for its own.

**Fix.** In part: it claims only a drain that it begins.

**Test.** `a_passing_taint_does_not_undo_an_earlier_drain`.

**Cost.** If the controller restarts during a taint, its drain must be undone by hand.

**Limits.** Nothing records who drained a host, so an operator's drain during a taint is still undone. That is a known issue.
