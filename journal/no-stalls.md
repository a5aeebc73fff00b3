# A holder at a real host's counts

**The problem.** Our benchmarks' drives held a few GB. A host of 28 TB has 6 to 11 million fragments, and had 40 million with chunks of 4 MiB. Several jobs took time in proportion to that, on the control thread or under the lock that it takes for each search. The lease is 300 ms.

All figures come from a machine with three to five runnable threads for each core, in the profile `ci`, and from one run unless several are given. A lookup in a tree of ten million cost about 2 µs there.
Those *before* are from a stress test of the last release, on a quieter machine. So only their order of magnitude compares.

## The lock

`marks::tests::full_size` builds one inventory with records of 100 chunks, and times each slice by its thread's processor time. It leaves out the drives' index.

| job | before, in one piece | the longest slice at 10 million | all its slices |
|---|---|---|---|
| evicting a 64th | 0.4 to 0.5 s at 4 million, 4.5 to 7.7 s at 40 | **1.4 ms**, and 2.2 ms at 40 | 1.4 to 2.1 s |
| applying the marks after a restart | 570 ms at 2.2 million | **4.3 ms** | 44 s |
| listing a repair's records | 90 to 340 ms, with its checks of recent writes | **0.5 ms** | 0.2 s |
| a search for 1,024 chunks, before the marks are applied | | 4.6 ms | |
| a claim of 1,024 chunks, with its answer | the same code | **14 ms**, over the goal of 10 | |

A record's mark is still applied whole, so one of over 2,000 new chunks also exceeds the goal.

**Eviction.** Three designs were considered, and one was built.

| design | |
|---|---|
| An order that every change of a record updates | A chunk can become evictable behind a record's cursor, by a repair or the end of another record's pin. A shared chunk does not know its records, so that needs a second mechanism |
| The old heap, with the lock released between its steps | One write still waits for a whole 64th, and smaller evictions would each build the heap |
| **An order that is drawn up in slices, kept until a 64th has gone, and only proposes** | Nothing else has to tell it anything. Each turn is checked against the inventory when it comes |

On small drives one eviction is a 64th, so the order is new each time and the choices are the old ones. On large ones, what has been unpinned or repaired since may stay for one 64th longer.
A write evicts for itself and for 16 slices more. Evictors queue on a lock of their own, which the control thread never takes.

## The saved directory

A stop saved at most an eighth of `cache_disk`, and 1 GiB. Nine hosts with three seats and 6 million blocks lost 47% of the sampled blocks. Now the same run saves 39 MB on each seat, against the former limit of 8, and **all 60 sampled conversations are whole**.
The space is twice the size of the replicas, which are encoded on another thread when they have changed, for a 200th of the time. An estimate from counts would be cheaper, but must follow every change of the stored types.

## A restart

The drives' indexes and the inventory are built from sorted lists. A found fragment's label names a record, and that record's mark confirms it on arrival, before the mirror has taken it in. By the benchmark above, that lets readers hit after 0.9 s of answers instead of 44 s more.
The gain of the bulk build by itself was not measured.

| `bench/full_drives.py`, one host with one drive | 3 million | 6 million |
|---|---|---|
| the stop | 0.5 s | 1.4 s |
| until the first hit; the goal is 10 s | 12; 14 s | **23 s** |
| until it is ready | 35 s | 67 s |
| reads that missed, from the first hit on | 0 of 753 | 0 of 852 |
| a status call meanwhile: 99th percentile; longest | 11; 19 ms | 9; 20 ms |

**The goal is missed.** Opening takes 2.2 µs of processor time for each fragment, on one thread, and a fifth of that is the cache miss on each label. Several drives are read side by side, but their labels are not. Tiny records have no summaries, so this run scans its file; a real one reads a page for each 16 MiB.
Applying the marks takes two cold lookups for each chunk. Tables that are hashed by the fingerprint, or a mirror built from the labels, would remove most of that.
After a restart, each holder of a group still compares all its chunks with the others, in slices.

**On a quiet machine,** one run of a release build at 6 million stopped in 0.7 s, hit after **13.6 s** and was ready after 25.1 s. No read missed, and no status call took over 3 ms. So the goal is still missed.
By a profile the drives' thread took about 7 s, of which 1.8 went to the labels and 1 to sorting. Meanwhile the control thread spent about 8 s on entering hints, and then took in the marks.
This one host lists every chunk of which it has a fragment. With 6+2 a host has the hints of an eighth as many, so a real one may meet the goal. That was not run.

## Forks

A fork now looks at once only for the chunks that may not be on the drives. Its other claims leave at 10,000 chunks a second, or faster if the last would wait for over five seconds.
**That showed no gain.** `bench/forks.py` has 300 children of 782 chunks. The last release and this change ran at the same time, three times:

| | the last release | with the claims spread |
|---|---|---|
| the longest first turn; the goal is 0.3 s | 1.9; 3.9; 5.7 s | 1.9; 4.8; 4.3 s |
| the control threads' seconds | 10.0; 11.9; 13.0 | 11.0; 13.8; 10.9 |
| sent for each child; the goal is 0.3 MB | 0.40; 0.57; 0.62 MB | 0.48; 0.58; 0.50 MB |

Those had no takeover. Two of four other runs of the change had four each, with turns of up to 9 s. With 6,250 chunks both builds collapse, with turns of over 30 s. Links had no time slice yet in either.
The twelve nodes were short of processors, and spreading removes no work. Without drives the run still took 5.9 s of the control threads, 0.31 MB a child and 2.4 s for the longest turn.
The drives' half is 1.9 million claims and three marks for each child. Next, a node should claim a chunk once for all its forks, and a mark should not repeat the chunks that the holder has.

**On a quiet machine the goal is met,** with no further change here. Two runs of a release build on 32 cores had longest turns of 0.146 and 0.144 s, no takeover, 0.25 MB for each child and 5.4 s of the control threads.
The workload `forks` with `real_block_bytes` of 2 MiB misses its own: 911 ms over a floor of 412, or 2.2 times where the goal is 1.25, in one run of seed 7411. No block was missed.
The open took 365 ms of that and the replayer's checks 522, with the replayer up to 316 ms late. So the checks of many children at once are the first thing to look at.

## Shards

The policy `shards` splits one that lists over a million records and chunks, four at a time and within the cap of 64 shards a seat. One of a single record is left alone. How long such a split holds its shard up was not measured.

## Chunks that lack parity

A set of such chunks would have millions of entries after a host's loss, and would need to hear of every eviction. The count is derived instead: all of a stripe while a holder is away, the difference of the tallies until a pass has ended, and then what the passes have had to leave.
