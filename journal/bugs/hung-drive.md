# One hung drive took every serving thread

**How it showed.** A cache drive stopped answering. Within seconds its node served nothing, not even from memory, reported no trouble, and could not be drained.

**Found by.** The independent audit of disks, drains and memory.

**Cause.** Each read of the drive kept one of the threads that all services share. A drive was judged only by operations that had returned.

**Fix.** A drive has at most 16 operations under way. While one is older than 5 s the drive counts as failed, and all others fail, also those that were waiting.
The holder tells its siblings in its answers to their pings, and they make those fragments again. So they do for what a drain could not read. At most 64 writes wait for drives that are being opened.

**Test.** `a_hung_drive_keeps_only_a_few_threads`, and `a_hung_drive_counts_as_failed_is_made_up_for_and_holds_up_no_drain`.

**Cost.** A drive's queue is at most 16 deep. `Located` has a new field. A busy node can still run out of threads for the first 5 s.
A drive that hangs while it is being opened is [another bug](drive-hangs-while-opening.md).
