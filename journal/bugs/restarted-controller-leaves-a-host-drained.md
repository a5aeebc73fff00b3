# A restarted controller leaves a host drained

**How it showed.** The controller restarted during a passing taint, and the host stayed drained.

**Found by.** An independent tester (a model).

**Cause.** Since 6212f1e1 `must_mark` undoes only its own drains, which it knows only in memory.

**Fix.** None yet, and none was tried. The member's record should say who has drained it.

**Test.** `known_issues/restarted-controller-leaves-a-host-drained.py`, which is expected to fail.
