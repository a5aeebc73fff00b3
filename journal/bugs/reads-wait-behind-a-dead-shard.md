# Reads waited behind a shard that was down

**How it showed.** While 300 reads waited for a shard that was down, their connection could not read a session that was in local memory.

**Found by.** Not recorded.

**Cause.** [An earlier fix](unread-answers-fill-the-heap.md) gave a connection 256 places for reads, whatever their sessions. A read kept its place while it waited for the directory, or for a slow fetch.

**Fix.** Each session has a place of its own, and only further reads of the same session share the other 255 (`engines::places`).
So no session waits for another, and what unread answers can hold stays in proportion to the sessions that exist.

**Test.** `limits::reads_that_wait_hold_up_no_other_session`.

**Cost.** While the shared places are taken, a connection reads each other session one call at a time.
