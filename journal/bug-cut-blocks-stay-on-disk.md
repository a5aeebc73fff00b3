# Blocks that were cut off inside a chunk stayed on the drives

**How it showed.** 130 s after a truncate, or after the free of a forked parent, all 14 private blocks were still in the cache's files.

**Found by.** The independent audit of known defects and the checkers' excuses. Also that of disks, drains and memory, by reading.

**Cause.** Holders keep fragments by chunk, and a session may list only the first blocks of one.

**Fix.** If a truncate, an overlapping append or a fork ends inside a chunk that has a stripe, the node copies the blocks that stay to a new chunk. It fetches them if need be.
The same commit lists that instead, and the sweep erases the old one. The directory is unchanged. Erasing inside a chunk was no option: its id covers all its blocks, so it could not be read back.

**Test.** `blocks_that_are_cut_off_inside_a_chunk_leave_the_drives_and_the_rest_stays`.

**Cost.** Such a call copies less than 4 MiB, which may evict and is written again. The call [waits for that](bug-kept-blocks-die-with-their-home.md), and the write budget may leave them out.
Other hosts' copies fetch them again.

**Still open.** A truncate is never `Full`, and needs no bytes. So if the chunk or the room does not come within half of the call's time, the part is listed as before.
Mending that later needs a command that replaces a chunk in the middle of a list. Every other copy would take that for a truncate, and drop all that follows. It was not tried.
