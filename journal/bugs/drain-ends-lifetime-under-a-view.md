# A drain let a lifetime end under a view

**How it showed.** A session's tail was only on disk, and an engine held a view of its head. Its home was drained and kept running. The session was freed under the view, 3 of 3 times.

**Found by.** An independent tester of the disk tier.

**Cause.** A former home reports the views of sessions whose copies say that they have left. A drain or a migration removes that copy if the new home has not settled within 100 ms, as it does not while a part is only on disk.

**Fix.** The count of the session's users remembers it instead.

**Test.** `a_view_counts_as_use_after_a_drain_has_moved_a_session_that_is_partly_on_disk`.

**Cost.** While such a view lasts, its session is looked up with each report, also if it has no lifetime.
