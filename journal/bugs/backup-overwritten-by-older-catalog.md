# A routine backup replaced the good one with an older catalog

**How it showed.** etcd came back with an old disk, and the scheduled backup ran before the operator acted. The restore then lacked the later versions.

**Found by.** The independent audit of saved weights. Also the independent audit of security.

**Cause.** The command compared only the cluster's id with the file's.

**Fix.** Each model in the new backup must follow from the file's. If one does not, the command fails within a generation. After a restore it goes on, and keeps the old file under another name.

**Test.** `a_backup_is_not_lost_to_that_of_a_catalog_that_has_gone_backwards`.

**Cost.** None. The format is the same. Quotas and switches were [compared only later](backup-forgets-quotas.md).
