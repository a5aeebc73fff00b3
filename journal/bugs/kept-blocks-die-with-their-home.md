# What a truncate or a fork kept of a chunk died with its home

**How it showed.** A session on the drives was truncated inside a chunk, and its home was killed just after. Blocks that would have outlasted any one host were missed.

**Found by.** Not recorded.

**Cause.** Such a call [lists a copy](cut-blocks-stay-on-disk.md) of the blocks that stay. That lingered in one host's memory for 1 s, or 1.5 s for a fork.
A truncate also chose the copy's stripe as for new blocks. So a home without drives took those blocks off the drives for good.

**Fix.** The copy keeps the stripe of its original and is admitted as continuing what is on disk. It is written at once, and the call waits for that.

**Test.** `what_a_truncate_or_a_fork_keeps_of_a_chunk_outlasts_its_home_at_once`.

**Cost.** Such a call takes a write to the drives longer, and 1 s at most. If the drives need more, or the home dies between the commit and the answer, the copy is as exposed as a new block.

**The present fix.** That wait is gone, and so is the exposure: [the original stays listed](../rewinds.md) until the copy is on the drives. The test above no longer excuses slow drives.
`what_a_cut_keeps_outlasts_its_home_although_no_drive_has_taken_a_write_since` has them hang.
