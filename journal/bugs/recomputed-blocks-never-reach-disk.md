# Blocks that were stored again never reached the disks

**How it showed.** A host died before it had written a turn. The engine stored the same bytes again, and they were missed after a clean stop.

**Found by.** The independent audit of known defects and the checkers' excuses.

**Cause.** The directory answers such an append with `AlreadyThere`, and only `Applied` was passed on to the disk tier. The repeat of an unconfirmed append had the same gap.

**Fix.** Those chunks are treated like a fork's, under the stripes that the directory has: the holders are asked, and what they lack is written.

**Test.** `blocks_that_are_stored_again_after_a_miss_are_written`.

**Cost.** A repeated append costs a search. Its write begins up to 1.5 s later than a first one's.
