# A new watch omitted the keys that were only on disk

**How it showed.** A watch that began after a session had left memory listed none of its keys. An earlier watch listed them on disk.

**Found by.** The independent tester who checked the promises.

**Cause.** A node has a chunk's keys only while the chunk is in memory. A watch knew only those that it had seen there.

**Fix.** A watch asks for the keys of the chunks that it has not seen, 256 chunks at a time. The node reads their headers from the drives, and still keeps nothing.
A call begins no such request after 0.1 s, so what is in memory is reported first. A request that fails does not count as the node's failure. It is repeated after 1 s, and then ever more rarely.
With vLLM's KV events, the tokens of blocks on disk are looked up only when no others are due.

**Test.** `a_new_watch_lists_what_is_only_on_disk_and_brings_nothing_into_memory` and `keys_that_the_drives_have_not_given_are_asked_for_ever_more_rarely_and_hold_up_no_others`.
The engines have `test_keys_that_can_wait_are_looked_up_after_the_others`.

**Cost.** A new request of engines. Each new watch reads a page for each chunk that its node has only on disk, and a call may wait up to 2 s for slow holders. Each entry in memory has 4 more bytes.
A vLLM with KV events that has restarted also reads the tokens of those blocks.

**Limits.** With many chunks on disk, the list is complete only after several calls.
