# A block that had rotted in memory reached the drives, and stayed there

**How it showed.** One bit of a written chunk was flipped in its home's memory. After a truncate or a fork inside that chunk, other hosts read none of the kept blocks, although the drives had had them. Storing them again did not mend the drives. No wrong byte was served over the network.

**Found by.** An independent check of the promises. It also foresaw the second case, a chunk that rots before it is written, which the test then showed.

**Cause.** Neither the copy of the kept blocks nor the writer hashed what it read. The drives skip a chunk that they have.

**Fix.** Both hash the chunk, and quarantine it if it has rotted. A truncate then fetches it anew, and a fork lists the part.

**Test.** `a_cut_inside_a_chunk_that_has_rotted_in_memory_keeps_the_blocks_of_the_drives` and `a_chunk_that_rots_before_it_is_written_does_not_keep_a_sound_one_from_the_drives`.

**Cost.** One more pass of XXH3 over each chunk that is written or cut. For writes that is in the background. It has not been measured. A fork that lists the part [keeps the rest of that chunk on the drives](cut-blocks-stay-on-disk.md).
