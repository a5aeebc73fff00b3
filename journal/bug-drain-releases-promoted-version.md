# Two restores with drains between them destroyed a saved version

**How it showed.** After a backup, the files of `staging` were published as `prod` on other hosts, and `staging` was deleted. That backup was restored by mistake, and the holders of `prod` were drained and taken away. With the newer backup, their successors deleted the last copies as those of `staging`, 3 of 3 times. If `staging` had not been deleted, `prod` was listed and never loaded.

**Found by.** An independent tester of [the neighbouring fix](bug-drain-ignores-versions-that-a-restore-lost.md).

**Cause.** The drain let go of unrecorded files once any saved version had their manifest, also one that came out of the backup.

**Fix.** Only an upload that was begun since the restore releases them. No earlier backup has its record, so another restore keeps its files and offers them to the versions that it lists. etcd's revisions tell which is which. A first attempt had nodes repair a version from its twin, which cured only the milder form.

**Test.** `a_drain_does_not_rely_on_a_restored_version_that_a_newer_backup_may_have_deleted`.

**Cost.** If the restored catalog lists that very version under an earlier upload, a drain now waits until the operator has removed the old files. It does so too if a lost version is published again and then deleted.
