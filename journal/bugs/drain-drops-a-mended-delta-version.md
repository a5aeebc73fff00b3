# After a restore, whole shards did not count for a version that was recorded as deltas

**How it showed.** The version had been published again, whole, after the backup. It was called lost, and a drain called its only holders safe to stop.

**Found by.** An independent tester (a model).

**Cause.** Only the record's files were looked for, and not the shards that they make.

**Fix.** Whole shards count for verdicts, loads, drains and stops. A node that has them all records the placement group in that form.

**Test.** `a_version_that_is_recorded_as_a_delta_is_repaired_from_its_whole_shards`.

**Cost.** None.

**Left.** Deltas that no record describes cannot be read.
