# A stopping node claims the last copy of a deleted version (open)

**How it shows.** In a rolling restart under load, with no other fault, a node exited with 1: "this disk may have the last copy of" a version. That version had been deleted 0.4 s after the SIGTERM.
For 8 s the node had tried to hand it over, and had failed to read one of its shards.

**Cause, by reading.** `LastCopies::survey` reads the records once, and `hand_over` goes by those. It notices a deletion only when none of the group's files is left on the disk.
A shard that another version shares stays, so the group still counts, and can never be copied.

**Cost.** The stop takes 8 s and fails, which may halt a rolling restart. Nothing is lost.
In four of seven runs of the script, beside a paused host, the node was still trying after 40 s. That is not traced, and the script then exits with 2.

**No fix was tried.** Reading the records of what is still at stake again before each retry should do.
