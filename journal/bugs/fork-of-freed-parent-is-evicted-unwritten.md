# A fork of a freed parent was evicted unwritten

**How it showed.** A session was appended to, forked and freed within a second. When memory filled in the next seconds, the fork lost those blocks, with no fault.

**Found by.** The outside check of the promises.

**Cause.** The free took the chunks out of the write queue. The fork wrote them only after 4.5 s of pauses, and memory took them for being on disk meanwhile.

**Fix.** A fork holds what it inherits as `Unwritten` until it has found it on the drives. It writes a chunk as soon as that has left this node's queue unwritten, or after 1.5 s if another node was to write it.

**Test.** `a_fork_whose_parent_is_freed_unwritten_is_written_before_it_is_evicted`.

**Cost.** A chunk that another node takes over 1.5 s to write is written twice.
