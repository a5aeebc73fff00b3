# The heap grew in the soak with disks

**How it showed.** `bench/soak.py --disk 32` failed on a heap that grew by 4.8%, about 80 KiB a minute. See [the soak](../the-soak.md).

**Found by.** The soak.

**Cause.** A build that was never committed sampled allocations with their backtraces, in a soak of 32 hosts on a starved machine. Nothing leaked. From minute 5 to 18, in KiB:

| | | why |
|---|---|---|
| the drives' idle buffers | 768 to 1,408 | the pool kept the largest burst of reads so far, and faults keep setting records |
| the table of notes | 219 to 401 | a hash table doubles once removals have worn it, at the same number of entries |
| records in several pieces | 48 to 205 | free space comes in ever smaller holes, up to a balance |
| sessions' names | 192 to 316 | probably sessions that move, and so come to more holders. Set-up builds each on one host |

**Fix.** A buffer that was idle for a second is freed, and the notes are in a tree. The last two rows were left: both are bounded by what the drives hold.

**Test.** `the_buffers_of_a_burst_are_freed_and_the_one_in_steady_use_is_kept`. In the same soak the heap then went from 21,248 to 21,361 KiB in minutes 10 to 16.
After that the machine was so starved that 24,101 turns fell back and one failed. Their chains tripled the directory's entries, and that soak **failed**, on the heap (6.9%) and five other figures. **So no whole soak has confirmed the fix.**

**It failed again.** A later soak on a loaded machine starved within three minutes at 64 hosts. One of 16 hosts, 4 of them struck, ran its 45 minutes on a release build of 45b7825.
No turn of 864,153 failed and no block was wrong, but it **failed** on the heap alone: 19,255, 19,770 and 20,482 KiB by thirds, so 3.6%, and no sign of an end.
Chunks, copies, entries and descriptors stood still.

**The second trace.** Another such build ran the soak on 8 hosts, 2 of them struck, at 70 turns a second for each host instead of 20. So its tenth minute stands for the soak's 35th.
Means of four nodes over a minute, in KiB:

| | minute 2 | 4 | 6 | 10 | why |
|---|---|---|---|---|---|
| memory's table of chunks | 672 | 672 | 672 | **1,344** | the same wear as in the notes. With 16,800 entries, a table doubles after about 170,000 have come and gone. All four did in minutes 8 and 9 |
| lists of records' further pieces | 95 | 162 | 208 | **266** | the drives were 83% full, and yet 7,800 of 38,500 records were cut, and more each minute |
| the drives' trees of records | 2,229 | 2,348 | 2,402 | 2,359 | they have an entry for each of those lists |
| the drives' lists of holes | 128 | 181 | 256 | 256 | a balance, at about 17,000 holes |
| the history of moves | 97 | 194 | 197 | | full at 2,048 |
| sessions' names | 147 | 180 | 207 | 200 | they level off with that history |

The first row alone is 3.3% of the heap, and falls into the soak's last third. In a mean over nodes that double one after another it looks like a steady leak.
A small record was cut unless one of its segment's first 16 gaps held it, and a segment was filled to its last gap. The pieces left smaller gaps, which cut more. In a model that went on for over ten turnovers of the drive, up to a third of the records.

**The second fix.** A full table of chunks is rebuilt at a size that goes by its entries alone. So are the tables of keys, which wear alike but are nearly empty in the soak.
A small record takes the first gap of its segment that holds it. If there is none, it goes to the emptiest segment, provided that one has over twice the room.

**Its tests.** `the_table_of_chunks_does_not_grow_while_as_many_go_as_come`, `a_table_does_not_grow_while_as_many_keys_go_as_come` and `small_records_that_come_and_go_stay_in_one_piece`.

With the fixes for chunks and records, the same quickened run went on for 16 minutes. The heap was 19,996, 20,439 and 20,012 KiB by thirds, where it had passed 21,600 at minute 10.
The table stayed at 672 KiB, and about a hundred records or fewer were cut. No turn of 537,597 failed and no block was wrong.
That run **failed** on etcd's keys and their bytes (5,156 to 5,409), which also rose without the fixes. Probably shards are split at that pace; it was not looked into.

**Only small tables are rebuilt.** A model of the table with 1.4 million chunks was rebuilt after every 2 million that came and went, and each time took about as long as a lease.
So a table of over 65,536 chunks, or one of the 64 tables of keys with over 8,192, doubles once as it did before, perhaps late. `a_large_table_of_chunks_is_not_rebuilt` shows it.

**The heap now stands still.** The soak of 16 hosts ran again for 45 minutes, on a release build of 03bd0fee and a loaded machine. The heap was 19,781, 20,037 and 19,923 KiB by thirds. No turn of 864,153 failed and no block was wrong.

**Still open.** That run **failed** on three other figures. Resident memory was 97,499, 88,638 and 91,338 KiB, which shows no trend. etcd's keys were 122, 134 and 149, and their bytes rose with them.
Those are [the signatures](rollback-without-a-witness.md): one key of about 100 bytes for each process that has written, which nothing removes. Twenty restarts added exactly twenty, and no other key. The soak of 64 hosts has not run.

They are bounded, at 2^20 keys, and both ways to have fewer would let an etcd that has gone backwards pass:

- A node that has been away for any length of time may demand any of them. If old ones were deleted, it could not tell that from a loss.
- A new life could take its predecessor's key only if it knew all of that one's writes. After a crash, a wipe or an old disk it does not, and those are the soak's restarts.

The first of those arguments missed that etcd can say what it has deleted. [Old signatures are now pruned](../hosts-that-leave.md#signatures).

**Cost.** The first reads of a burst allocate their buffers anew. A small table is rehashed on the control thread each time it has worn, where it used to double once.
On a drive without a free page, a small record searches all gaps of a segment, and the writer changes segments about twice as often.

**On 64 hosts.** A soak of a4707410 ran for 30 minutes, at a mean load of 103 on 32 cores. No turn of 2,302,690 failed and no block was wrong. The heap was level, and etcd's keys passed.
It **failed** on resident memory (90,081, 100,825 and 111,433 KiB by thirds) and on descriptors (315, 339 and 365). That was not traced, and no fix was tried. The pool of streams may only have been warming up.

Another ran for 45 minutes on 3f6a7b38, beside other work that took the load to 640. Descriptors stood still from minute 5 to 40, at 354, 379 and 341 by thirds, and nearly all were sockets. Resident memory more than doubled when the machine first starved, and stayed there.
It **failed**: 55,443 turns failed, and chunks and etcd's keys grew. So no soak with disks has passed.

**What grew: huge pages that bursts of threads had touched.** A soak of 16 hosts had a fault every 25 s, with retirements and replacements, on a lightly optimised build and a starved machine.
After 20 minutes one node had a live heap of 30 MiB, and 218 MiB of huge pages in the allocator's mapping. Its threads went between 30 and 130, and each takes pages of its own.
The thread that returns the fringe of the heap had ended for good, as it did once the body reached 32 MiB. That is about where a node with these drives rests.

**The third fix.** That thread now goes on, up to a body of 512 MiB. Above 32 MiB it acts only once twice the body is resident, so a heap without such bursts is left alone as before.

| a node's resident MiB | minute 4 | 10 | 16 | 22 | 27 |
|---|---|---|---|---|---|
| before | 91 | 161 | 197 | 230 | 240 |
| after | 89 | 101 | 95 | 94 | 88 |

That is one run each, with the same seed. Its cost in processor time was not measured, and only the soak tests it.
It does not explain the runs above, whose heaps had 20 MiB. There, as here after the fix, resident memory probably followed the number of threads, at about a megabyte each.

Descriptors reached 430 by minute 5 in both runs, and stayed between 400 and 490. etcd's keys rose throughout, since the records of replaced hosts and the signatures stay for one and two hours.
So the second soak **failed** on etcd's four figures alone. Resident memory was 95,414, 97,271 and 98,623 KiB by thirds. No turn of 575,897 failed and no block was wrong, but the starved nodes shed a tenth of the turns, and a tenth of the blocks were missed.
