# A withdrawal that had failed ended a later rollout

**How it showed.** It went through a node that stalled. When that resumed, it withdrew what had been rolled out since.

**Found by.** An independent tester (a model).

**Cause.** Nothing ordered a withdrawal against later declarations.

**Fix.** The node first fetches a count of declarations from each target, before its caller's deadline. The withdrawal names that count, and undoes no later one.

**Test.** `a_withdrawal_that_has_failed_does_not_end_a_later_rollout`.

**Cost.** One more round trip for a withdrawal.
