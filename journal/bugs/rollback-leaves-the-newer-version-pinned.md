# A rollback left the newer version on a node that was restarting

**How it showed.** `rollout --keep-last 1` of an older version exited with 0, and the newer one stayed rolled out.

**Found by.** An independent tester (a model).

**Cause.** A newer version goes only if it was there when the rollout began, and a node that was silent then was taken to have none.

**Fix.** Such a node is asked afterwards what it has had declared since before the rollout began, or from an earlier life.

**Test.** `a_rollback_withdraws_the_newer_version_from_a_node_that_was_restarting`.

**Cost.** One more call.
