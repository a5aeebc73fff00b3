# Two restores with drains between them destroyed a saved version

**How it showed.** After a backup, the files of `staging` were published as `prod` on other hosts, and `staging` was deleted. That backup was restored by mistake, and the holders of `prod` were drained and taken away. With the newer backup, their successors deleted the last copies as those of `staging`, 3 of 3 times. If `staging` had not been deleted, `prod` was listed and never loaded.

**Found by.** An independent tester of [the neighbouring fix](drain-ignores-versions-that-a-restore-lost.md). Another broke the second attempt.

**Cause.** The drain let go of unrecorded files once any saved version had their manifest. A node cannot tell for which version they were.

**Fix.** Nothing but their removal releases them, and the runbook says to remove them only if no newer backup will be restored. Two attempts came before:

- Nodes repaired a version from its twin. That cured only the milder form.
- Only a version that was published since the restore released them. It could be another model's, and be deleted in turn.

**Test.** `a_drain_does_not_rely_on_a_restored_version_that_a_newer_backup_may_have_deleted` and `a_drain_waits_for_a_version_that_a_restore_has_lost_until_its_files_are_removed`.

**Cost.** After a restore, such a node cannot be drained until the operator has stopped it and removed the old files, also if the version has been published again.

**Later.** A drain now [moves such files](unfinished-publish-blocks-a-drain.md) under their own name, which removes that cost. Both tests were replaced there.
