# The controller undid an operator's drain

**How it showed.** A drained host took part again after a taint came and went.

**Found by.** An independent tester (a model).

**Cause.** Nothing recorded who had drained a host.

**Fix.** A member's record says that it drains only for a taint. An operator's drain clears that mark, and the controller undoes no drain without it.

**Test.** `test_an_operators_drain_outlasts_a_taint`.

**Cost.** The controller drains through etcd, and not through its node. A drain that an earlier release has made counts as an operator's.

**Wrong guesses.** That the controller could remember its own drains. That missed a drain during a taint, and [broke restarts](restarted-controller-leaves-a-host-drained.md).
