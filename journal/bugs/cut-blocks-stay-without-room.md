# Cut blocks stayed on the drives if the rest of their chunk could not be copied

**How it showed.** Over three minutes after a truncate inside a chunk, its blocks were still in the cache's files. In one scene all memory was pinned. In another, two of four holders had evicted the chunk.

**Found by** the independent audit of admitted faults, and an independent tester (a model).

**Cause.** The chunk was erased only once [a copy of its front](cut-blocks-stay-on-disk.md) was listed instead. That needs room and the chunk's bytes, and was tried for ever.

**Fix.** The marks say which chunks are parts. A holder erases a chunk that no record has listed whole for 80 s, and stops repairing it before that.
The copy is still tried, so the front returns to the drives if any memory has it.

**Tests.** The stories `cuts::blocks_that_are_cut_off_leave_the_drives_although_their_chunk_cannot_be_restored`, and `blocks_that_are_cut_off_leave_the_drives_although_no_host_has_room_and_a_fork_keeps_its_parent_s`.

**Cost.** If no copy is possible for 80 s and no memory keeps the chunk, the session misses from there on, even if it is pinned. That includes a cut while too many holders are away.
`known_issues/cut-chunk-loses-its-front.py` shows it, and is expected to fail.

**Wrong guesses.** The session's home could have stopped listing the part on the drives. But it cannot tell a truncate from a fork whose parent still lists the chunk whole.
