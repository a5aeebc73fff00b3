# Rollouts that could not be loaded blocked the others

**How it showed.** A node restarted with five rolled-out versions whose holders were down. It then answered no rollout and no withdrawal.

**Found by.** An independent tester of the operator's tools.

**Cause.** The declarations were locked while each was opened in turn, for up to 10 s. A new declaration held the lock in the same way.

**Fix.** Versions are opened side by side and without the lock. A declaration that a later request for its version has overtaken meanwhile is not recorded.

**Test.** `rollouts::declarations_that_cannot_be_loaded_hold_up_no_others`.

**Cost.** A restarted node looks up all its declarations at once.
