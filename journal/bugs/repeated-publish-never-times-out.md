# A repeated publish never timed out

**How it showed.** The publisher's disk hung, and the publish failed by its timeout. The advised repeat was still running after a minute.

**Found by.** The independent audit of saved weights.

**Cause.** The first attempt kept the placement group's lock. The second reported progress for as long as it waited for that, and each report renewed the timeout.

**Fix.** That of [the hung disk](hung-disk-stops-repairs.md): a writer that waits for a lock reports nothing while a call to the disk is stalled, and refuses once the disk is taken to hang.

**Test.** `a_publish_that_waits_behind_one_on_a_hung_disk_ends_too`.

**Cost.** None of its own.
