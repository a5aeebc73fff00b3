# Equal blocks were called a conflict

**How it showed.** An append over equal blocks was a `Conflict` while their bytes were on another host or on disk. So was a fork onto a child with the same blocks in other chunks.
A superseded handle got `ValueError` instead of `Moved` at the end of its unconfirmed append.

**Found by.** The independent audit of the client. Also the independent audit of the directory and sessions.

**Cause.** The directory compares whole chunks, and the node compared only resident blocks, and only for appends. It checked the position before the handle.

**Fix.** `sessions::comparing` decides by chunk ids where it can, and otherwise by manifests from memory, peers or drives. If one cannot be had, the call is a `Miss`.
A fork that finds its blocks equal opens the child with `Reopen`, which names the list that it has compared. Only a current handle's position is checked locally.
A fork that cannot compare asks the directory again, since the child may have been freed or rewritten meanwhile. It is a `Miss` only if the record still stands.

**Test.** `python/tests/test_equal_blocks.py`.

**Cost.** The directory has one more operation. Such an append or fork may ask a holder for manifests. A fork waits twice for a silent one.
