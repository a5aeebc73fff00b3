# Rollouts were dropped silently

**How it showed.** A rollout to every node reported success without a node that SIGTERM had stopped. After a restore, a version newer than the backup had lost its rollouts when it was published again.

**Found by.** An independent tester of the operator's tools.

**Cause.** The command took a stopping node for a drained one. A node took any version that it could not find for a deleted one.

**Fix.** The command includes stopping nodes. A declaration ends only if the model's record lists its name as deleted, or as an alias.

**Test.** `rollouts::a_rollout_to_every_node_does_not_leave_out_one_that_is_restarting` and `runbook::restores::a_rollout_outlasts_a_restore_that_loses_its_version`.

**Cost.** A rollout fails while a stopped node is neither back nor forgotten, as it does for a dead one. A node looks up a lost version once a second until it is published or withdrawn.
