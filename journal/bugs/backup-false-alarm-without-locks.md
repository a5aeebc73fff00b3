# A backup raises a false alarm without locks

**How it showed.** With `flock` failing, four loops backed up into one file while an alias kept moving. One backup in 1,342 said "etcd has gone backwards", and advised a restore. With slow opens, one in about 15 did.

**Found by.** It was [an admitted fault](../admitted-faults.md). An independent tester (a model) showed it on real processes.

**Cause.** Without [the lock](overlapping-backups-destroy-the-file.md), a backup can read etcd, and then find a later backup's file.

**Fix.** A backup reads the file before etcd, and judges etcd by those bytes. If the file has changed afterwards, it begins again.

**Test.** `a_backup_that_another_overtakes_without_the_lock_raises_no_alarm`.

**Cost.** The file is read twice.

**Wrong guesses.** None.
