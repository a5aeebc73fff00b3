# A backup replaced a better one that knew of a quota

**How it showed.** A quota was set and backed up, and etcd was rolled back. The next `metadata backup` overwrote the file, so the restore lacked the quota. The same went for a switch.

**Found by.** An independent tester of operations.

**Cause.** The command compared only the models with the file's.

**Fix.** The rules must be the file's, or have a higher version.

**Test.** `a_backup_is_not_lost_to_that_of_a_catalog_that_has_lost_only_a_quota`.

**Cost.** None. The format is the same. Rules have no history, so the loss is not seen if the old state has since taken more changes of them than it had lost.
