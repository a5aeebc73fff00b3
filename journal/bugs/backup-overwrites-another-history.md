# A backup replaced a better one of another history

**How it showed.** etcd lost a quota and then took two other changes, or lost only a change of holders. The next backup replaced the file that had it. Aliases and deletions could go the same way.

**Found by.** An independent tester (a model).

**Cause.** The command compared counters in the records, and took higher ones for successors.

**Fix.** A backup records the signature of etcd's latest write, and is replaced only if etcd still has that. If it has none, or that has been pruned, the earlier file is kept beside the new one.

**Test.** `a_backup_is_not_lost_to_that_of_another_history_with_more_changes`.

**Cost.** One more file after the upgrade, and whenever signatures are pruned between two backups.
