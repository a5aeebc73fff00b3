# A fork missed blocks without a fault

**How it showed.** Once, in profile `spill` with seed 15027 on a loaded machine. A session was appended to, moved, forked and freed within a third of a second, and the fork moved on. 2.5 s later it missed 7 of 26 blocks.
The forking host had logged that some chunks were not written to disk.

**Found by.** The outside check of the promises, and the independent checker who ran it.

**Cause.** A host that writes a fork's chunks itself let go of their bytes just before its writer took them. That frees them if it has no copy of the fork any more, and the other hosts evict them as if they were on disk.
A move alone leaves a copy, which is why eight tries did not repeat it. The copy is cleared away a second or two later if the fork's own blocks have been evicted, and that can come before the write.

**Fix.** It keeps them until the writer has them.

**Test.** `a_fork_is_written_by_its_first_host_although_that_has_no_copy_of_it_any_more`. Without the fix it failed in 10 of 10 runs, with the same warning and the same kind of miss.
The first run's record does not show whether its host had cleared the copy away.

**Cost.** None.
