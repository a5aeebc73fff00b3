# A restarted controller left a host drained

**How it showed.** The controller restarted during a passing taint, and the host stayed drained.

**Found by.** An independent tester (a model).

**Cause.** Since 6212f1e1 it undid only its own drains, which it knew only in memory.

**Fix.** [The member's record has a mark](controller-undoes-an-operators-drain.md).

**Test.** `test_a_controller_undoes_the_drain_of_its_predecessor`.

**Cost.** None of its own.

**Wrong guesses.** None.
