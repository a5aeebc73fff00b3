# Full drives evicted what memory served most

**How it showed.** A prompt was read on one host after every new session, until the drives had turned over. After a stop of the cluster it was missed, while idle sessions were whole.

**Found by.** An independent tester of [an earlier fix](full-drives-evict-out-of-order.md).

**Cause.** A read that memory serves reached no holder, whether it went by name, by a handle or by keys.

**Fix.** A read writes its time beside each chunk that has a stripe. A task collects those every 30 s, and tells the stripes' members how long ago each was.
It does so sooner, but at most once a second, when a sixteenth of the node's own drives has been written, and once more at a stop.
An append takes the times off the chunks that only its session has, since it renews that session anyway. A round that is not early leaves new times to the next, so a turn that appends within 30 s is not reported. A move or a prefetch is no read.

**Test.** `a_disk_that_turns_over_spares_what_is_read_from_memory_by_name_or_by_keys`, `a_stop_keeps_the_order_of_the_reads_that_memory_has_served`
and `a_read_is_given_once_and_a_turn_leaves_only_those_of_what_it_shares`.

**Cost.** A new message between nodes, which has no answer. Each round sends one to each member of the stripes concerned, at most 16 for a stripe, for every 1,024 chunks that were read.
A turn sends nothing, and makes up to three more passes over its chunks' entries. Each entry has about 16 more bytes, and a fragment that has been read about 60.

**Limits.** A read is not reported if the node drops its copy, or crashes, before its round. A holder that stops at the same moment may miss the last report.
