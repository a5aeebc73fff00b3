# A restart with another size deleted the cache

**How it showed.** A rolling restart that doubled `cache_disk` lost 24 of 40 blocks. One more folder in `cache_dirs`, or one fewer, did the same.

**Found by.** The independent audit of disks, drains and memory.

**Cause.** A file's name covered its size, from which its geometry followed. A file of another size was deleted.

**Fix.** The name gives the size of a segment and the checksums' seed, and the length is free. A file grows when it is opened. Only the pieces of a short last
segment move, to make way for its longer summary. Without room on the file system it keeps its size, with a warning.
A file that is too long is opened whole, and its end takes no writes. Once the directory has confirmed what was found, the holder evicts what no longer fits, as a full drive does.
The records in the end are then moved to any drive, and it is cut off.

**Test.** `resizing::*` in `crates/disk`, and `a_restart_with_another_size_keeps_what_fits_and_what_is_pinned`.

**Cost.** Files are renamed at the first start, and an earlier release deletes them. A crash while a file grows can lose that host's fragments in one segment.
That is the last one, if it was short. Parity covers it, and [no promise](../../docs/semantics.md#the-cache-on-disk) says that a file outlasts a crash.
A file that shrinks keeps its old size meanwhile, and for as long as pinned sessions do not fit. A record that is absent is looked up twice.
