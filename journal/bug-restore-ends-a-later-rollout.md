# A restore ended the rollout of a version that had been published again

**How it showed.** A version was deleted before a backup, and then published again and rolled out. After the restore it was published once more, and no node loaded it.

**Found by.** An independent tester of the operator's tools.

**Cause.** A node [took the restored deletion](bug-rollouts-were-dropped-silently.md) for one that came after its declaration.

**Fix.** A declaration names the upload as which its version was last opened. A deletion ends it only if etcd has a record of that upload.

**Test.** `a_rollout_outlasts_a_restore_that_brings_back_an_earlier_deletion_of_its_version`.

**Cost.** `declared.json` has a new field, which is optional and which earlier builds ignore.
If a lost version is published and deleted again before a node has opened it, that node's declaration stays. It takes no memory, and ends with a withdrawal.

**Still open.** Another tester found two cases, which `known_issues/restore-confuses-a-rollout.py` shows.
This fix causes the first: if the restore has lost the upload that a node has declared, a deletion while that node is down does not end its rollout. To tell would take the generation in which a deletion was made.
The fix was kept, since a rollout that stays can be withdrawn, and one that has gone is not noticed.
The second is the old bug, for a node that was paused from before the deletion until after the second publish. Its declaration still names the first upload. No fix of that was tried.
