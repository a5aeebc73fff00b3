# `rollout` called a restarted node stuck while it loaded

**How it showed.** A node restarted late in a long load. The command failed after `--stall-timeout`, although the node was loading at full speed.

**Found by.** An independent tester of the operator's tools.

**Cause.** Only a sum of loaded bytes above every earlier one counted as progress.

**Fix.** Each node has a mark of its own, which falls back when it begins again. It does so three times at most, so that a node which crashes in a loop still ends the command.

**Test.** `a_node_that_has_restarted_advances_but_not_one_that_restarts_for_ever` tests the new rule alone,
and `a_rollout_waits_for_a_node_that_loads_again_for_longer_than_a_stall_may_last` the command. The tester's script was rerun.

**Cost.** With a node that crashes in a loop, the command fails later.
