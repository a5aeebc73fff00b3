# A version was called lost while hosts that a backup did not know had it

**How it showed.** Drains had moved it to hosts that joined after the backup. After the restore, it was lost until they started.

**Found by.** An independent tester (a model).

**Cause.** Only the members in the backup were awaited.

**Fix.** Each node keeps the names of the members in `members.json`. After a restore it lists those as absent, before it answers anybody.

**Test.** `a_version_is_not_lost_while_hosts_that_joined_after_the_backup_are_away`.

**Cost.** Each node writes a small file when a host joins or is forgotten. A node that starts late may list a host again that was forgotten since the restore.
