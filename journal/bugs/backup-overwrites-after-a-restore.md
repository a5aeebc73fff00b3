# After a restore, a backup destroyed a better one

**How it showed.** An alias was moved, a version deleted, and both were backed up. An older backup was restored, and a version published. The next backup replaced the better file and kept nothing.

**Found by.** An independent tester of the operator's tools.

**Cause.** The file was [kept](backup-overwritten-by-older-catalog.md) only if a model did not follow from it. One with more writes and the same names passes for that.

**Fix.** A file of an earlier generation is kept unless its models and rules equal the catalog's. It never replaces another that was kept.

**Test.** `a_backup_is_kept_after_a_restore_although_the_restored_catalog_has_had_more_writes_since`.

**Cost.** After a restore, one file may be kept that was no better.
