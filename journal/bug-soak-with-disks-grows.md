# The heap grew in the soak with disks

**How it showed.** `bench/soak.py --disk 32` failed on a heap that grew by 4.8%, about 80 KiB a minute. See [the soak](the-soak.md).

**Cause.** A build that was never committed sampled allocations with their backtraces, in a soak of 32 hosts on a starved machine. Nothing leaked. From minute 5 to 18, in KiB:

| | | why |
|---|---|---|
| the drives' idle buffers | 768 to 1,408 | the pool kept the largest burst of reads so far, and faults keep setting records |
| the table of notes | 219 to 401 | a hash table doubles once removals have worn it, at the same number of entries |
| records in several pieces | 48 to 205 | free space comes in ever smaller holes, up to a balance |
| sessions' names | 192 to 316 | probably sessions that move, and so come to more holders. Set-up builds each on one host |

**Fix.** A buffer that was idle for a second is freed, and the notes are in a tree. The last two rows are left: both are bounded by what the drives hold.

**Test.** `the_buffers_of_a_burst_are_freed_and_the_one_in_steady_use_is_kept`. In the same soak the heap then went from 21,248 to 21,361 KiB in minutes 10 to 16.
After that the machine was so starved that 24,101 turns fell back and one failed. Their chains tripled the directory's entries, and that soak **failed**, on the heap (6.9%) and five other figures. **So no whole soak has confirmed the fix.**

**Still open.** A later soak on a loaded machine starved within three minutes at 64 hosts. One of 16 hosts, 4 of them struck, ran its 45 minutes on a release build of 45b7825.
No turn of 864,153 failed and no block was wrong, but it **failed** on the heap alone: 19,255, 19,770 and 20,482 KiB by thirds, so 3.6%, and no sign of an end.
Chunks, copies, entries and descriptors stood still. That is about 40 KiB a minute, half of what it was at 64 hosts. What grows was not traced. The table's last two rows are the first suspects.

**Cost.** The first reads of a burst allocate their buffers anew.
