# A drain ignored the versions that a restore had lost

**How it showed.** An older backup was restored by mistake. Both holders of a later version were then "Drained, and safe to stop", and were taken away. With the newer backup the version was listed, and could not be loaded.

**Found by.** An independent tester of the operator's tools.

**Cause.** A drain counted only the files of uploads that etcd lists as saved.

**Fix.** It also counts those of which etcd has no record, and says what to do. They count [until they are removed](bug-drain-releases-promoted-version.md).

**Test.** `a_drain_waits_for_a_version_that_a_restore_has_lost_until_its_files_are_removed`.

**Cost.** After a restore, such a node cannot be drained until those files are removed. That includes the files of a publish that had not ended by the time of the backup.

**What is left.** `saved_shards` in a node's status counts only shards of versions that the catalog has. The drain's own count is the one to go by after a restore: `known_issues/status-omits-what-a-restore-lost.py`.
Counting them there was tried and undone. A drain then no longer named the upload that held it up, and a test of restores relies on the present count.
