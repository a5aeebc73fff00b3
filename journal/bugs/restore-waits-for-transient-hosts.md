# After a restore, publishes wait for transient hosts (open)

**How it shows.** Two transient hosts were members at the backup, and have expired since. After a restore, each new version is `Unavailable` until an operator forgets them.

**Found by.** An independent tester (a model), by reading. It was then shown on real processes.

**Cause.** A backup leaves out the members' `transient` mark, and a restore lists every member as absent. A publish under a new name is refused while two are.

**Test.** `known_issues/restore-waits-for-transient-hosts.py`, which is expected to fail. If the backup is older than those hosts, the publish succeeds.

**No fix was tried.** It needs a new field in backups. It must also wait for a host that has dropped the mark since the backup, and may have saved copies.
