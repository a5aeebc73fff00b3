# A copy that could not be deleted had its holders verify without limit

**How it showed.** A drained holder's disk was read-only. Both new holders read 160 MB/s for ever, where scrubbing may read 16.

**Found by.** An independent tester of the operator's tools.

**Cause.** The scrubber's pace came from the files that the node still listed, and it listed none.

**Fix.** It comes from the placement group's record too.

**Test.** `a_copy_that_cannot_be_deleted_is_scrubbed_at_the_pace_of_its_size`.

**Cost.** Such a copy is tried less often, so it stays longer once its disk works again.
