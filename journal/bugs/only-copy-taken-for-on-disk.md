# A move evicted the only copy of a chunk that was meant for disk

**How it showed.** A move to a full host evicted a session that no drive had: the drives could not be opened, or had evicted it since.

**Found by.** The independent audit of disks, drains and memory.

**Cause.** Memory took every chunk with a stripe for being on disk, for good.

**Fix.** A write that is given up says so. A reservation that may evict no only copy first asks the drives about its victims (`store::disk::audit`). For turns, which do not wait for that, the next eighth of memory is asked about every 5 s.

**Test.** `a_move_evicts_nothing_that_no_drive_could_take` and `a_move_evicts_nothing_that_the_drives_have_evicted`.

**Cost.** A move or a prefetch into full memory waits for a search, which takes half a second if a holder is silent. A full node searches for up to 1,024 chunks a second.
An answer holds for 250 ms, and a turn's for 5 s. Drives that evict within that time, or while the chunk is no longer in memory, still cause a miss.
