# A drain ignored the versions that a restore had lost

**How it showed.** An older backup was restored by mistake. Both holders of a later version were then "Drained, and safe to stop", and were taken away. With the newer backup the version was listed, and could not be loaded.

**Found by.** An independent tester of the operator's tools.

**Cause.** A drain counted only the files of uploads that etcd lists as saved.

**Fix.** It also counts those of which etcd has no record, and says what to do. They cease to count once a version with the same manifest has been [saved since the restore](bug-drain-releases-promoted-version.md).

**Test.** `a_drain_waits_for_a_version_that_a_restore_has_lost_until_it_is_published_again`.

**Cost.** After a restore, such a node cannot be drained until the version is published again or its files are removed. That includes the files of a publish that had not ended by the time of the backup. While `tensorkeel drain` waits for that, the node reads the catalog for each of its questions.

**What is left.** `saved_shards` in a node's status counts only shards of versions that the catalog has. The drain's own count is the one to go by after a restore: `known_issues/status-omits-what-a-restore-lost.py`.
No fix was tried. The status rests on the uploads that the node follows, and would have to follow every model to notice that the version is published again.
