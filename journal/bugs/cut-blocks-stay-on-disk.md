# Blocks that were cut off inside a chunk stayed on the drives

**How it showed.** 130 s after a truncate, or after the free of a forked parent, all 14 private blocks were still in the cache's files.

**Found by.** The independent audit of known defects and the checkers' excuses. Also that of disks, drains and memory, by reading.

**Cause.** Holders keep fragments by chunk, and a session may list only the first blocks of one.

**The first fix.** If a truncate, an overlapping append or a fork ends inside a chunk that has a stripe, the node copies the blocks that stay to a new chunk. It fetches them if need be.
The same commit lists that instead, and the sweep erases the old one. The directory is unchanged. Erasing inside a chunk was no option: its id covers all its blocks, so it could not be read back.

**Test.** `blocks_that_are_cut_off_inside_a_chunk_leave_the_drives_and_the_rest_stays`.

**Cost.** Such a call copies less than 4 MiB, which may evict and is written again. The call [waits for that](kept-blocks-die-with-their-home.md), and the write budget may leave them out.
Other hosts' copies fetch them again.

**The case that was left.** A truncate is never `Full`, and needs no bytes. So if the chunk or the room does not come within half of the call's time, the part is listed as before.
With all of memory pinned, the 14 private blocks were still on the drives after 130 s.

**Its fix.** The home notes the part, and tries again every few seconds. It writes the copy to the drives first, and then commits a truncate at the part that lists the copy and all that followed.
A new home finds parts as it fetches the session. Other copies take that commit for a truncate, and fetch the tail again if they need it. So it waits while a former home may have the only bytes of a later chunk.

| option | why not |
|---|---|
| A command that replaces one chunk in the middle of a list | Every copy, handle and key index would need a new kind of change, for a case that needs a full memory |
| Holders erase a chunk that no record lists whole | The blocks that stay would be lost, and with them the rest of the session |
| Write the copy to the drives without room in memory | The session could then not be resolved until there is room, although the part is resident |

**Test.** `blocks_that_are_cut_off_while_memory_is_full_leave_the_drives_once_it_has_room`, which also appends behind the part.

**What that left.** If the home ended before it had room, and nobody opened the session again, the part stayed until the session was freed. Only the home knew of it.

**The present fix.** [The record says which chunks are parts](../rewinds.md), so the shard's owner replaces those that a home has left. The first option of the table was built after all, and the call itself no longer copies.

**Tests.** `blocks_that_are_cut_off_leave_the_drives_although_their_home_has_ended_without_room`, and the story beside it in which the whole cluster stops.
