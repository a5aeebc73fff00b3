# A backup raises a false alarm without locks (open)

**How it shows.** With `flock` failing, four loops backed up into one file while an alias kept moving. One backup in 1,342 said "etcd has gone backwards", and advised a restore. With slow opens, one in about 15 did.

**Found by.** It was [an admitted fault](../admitted-faults.md). An independent tester (a model) showed it on real processes.

**Cause.** Without [the lock](overlapping-backups-destroy-the-file.md), a backup can read etcd, and then find a later backup's file.

**Test.** `known_issues/backup-false-alarm-without-locks.py`, which is expected to fail. With locks, none of 219 did. No fix was tried.
