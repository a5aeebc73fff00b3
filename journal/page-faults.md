# Keeping page faults out of turns

**The problem.** Fresh shared pages arrive at under 2 GB/s, and every process that maps them faults again. A turn that brings 800 MB
to a new host would wait longer for the kernel than for the network.

**Chosen.** The node touches one byte in each 2 MiB, asks for `MADV_COLLAPSE`, and populates what is left, on up to eight threads.
That works with shared huge pages switched off (`shmem_enabled` is `never` here). Every mapping starts on a 2 MiB boundary, and engines
populate theirs when they connect.

**Measured** with `cargo run --release --example costs 6 [small-pages]` on a 6 GiB arena, once each, on a busy machine. The lazy
columns come from the same program without the `populate` in `mapping.rs`. The engine's mappings are separate ones in the same process.

| | huge, populated | huge, lazy | small, populated | small, lazy |
|---|---|---|---|---|
| create the store | 2.3 s | 0.75 s | 2.0 s | 1.9 s |
| an engine maps it, twice | 6 ms | 0.1 ms | 606 ms | 0 |
| first fill, GB/s | 5.9 | 5.8 | 3.4 | 2.2 |
| second fill | 6.0 | 5.8 | 6.0 | 6.0 |
| first read of a word in each page, GB/s | 237 | 200 | 209 | 30 |
| second read | 240 | 246 | 222 | 215 |

The store is created by the same code in the first two columns. The slower run came first, and probably paid the virtual machine's own faults.

Huge pages do nearly everything: with them a first touch costs what a second does, and populating costs 1 ms a GiB. Populating earns
its place where there are none. It moves 25 ms out of a turn of 800 MB, for 0.1 s a GiB at connection. That is a long wait on an arena
of hundreds of GiB, so such nodes want Linux 6.1 or later. Before 5.14 nothing is faulted in ahead at all.

**A wrong guess.** Populating for reading was expected to make writes free too. On small pages the first fill still ran at 3.4 GB/s
against 6.0. The cause was not found. It does not arise on huge pages.

## After a restart

A list of `failover`'s slowest turns showed a third group that we had overlooked: the turns that go back to the killed host when it restarts. They all waited until 1.1 s after that, and until 0.2 s when
the arena was 32 times smaller. So the node was faulting in its 1.5 GiB. That takes 90 ms when the virtual machine still has the pages, but it gives free ones back to its host. At 300 GB it would take minutes.

A node that the cluster already knows now serves at once, and faults its arena in meanwhile. An engine that connects then maps it lazily, which on huge pages costs nothing. Over the first 20 s of seed 1, one run each on a busy machine,
the restarted host's turns of the next three seconds waited 0.6 s in all instead of 12.8 s, the longest 140 ms instead of 1,257, and the tail fell from 447 to 292 ms.

**The quiet machine did not confirm that.** Whole runs of `failover` had tails of 149, 158 and 126 ms, where an earlier commit had 129, 150 and 146 on another machine. We did not run the two side by side there.

**It had a cost.** When five nodes of 1.4 GiB restarted at once on a busy machine, each stalled for 0.1 to 0.5 s, and two resolves missed. We repeated that under turns of 6 MiB, asked each node for its
status every 2 ms, and sampled the kernel stack of its control thread whenever an answer was late. Nine samples in ten were in `mmap` or `mprotect`, waiting for the lock on the process's mappings. Every
`madvise` holds that for reading, and the faulting threads overlapped, and were preempted while they held it. With all 32 cores to run on there was no stall, so these are on four, of a busy machine.
Each row is the longest wait of each of five nodes in each of four restarts, with a debug build:

| faulted in by | longest waits | was done after |
|---|---|---|
| nobody | 9 to 22 ms, and a third fewer turns | |
| four threads (twice) | 19 to 326 ms | 0.6 to 1.7 s |
| four threads that touch pages instead of populating them, and still collapse | 24 to 97 ms | 0.6 to 1.2 s |
| four child processes, which have locks of their own | 5 to 18 ms | 0.8 to 1.4 s |
| **one thread** | 8 to 19 ms | 0.9 to 1.3 s |

Child processes did not gain enough to pay for a `fork`. With cores to spare, one thread takes 1.2 s for 1.5 GiB where five took 0.1 to 0.3 s, but writes of 256 MiB every 60 ms meanwhile were no slower.
Where no huge page can be had, one thread still causes waits of 20 to 80 ms, against 35 to 150. Populating 64 KiB at a time did not cure that. All but the last row were throwaway patches.

A new node still waits, since nobody is waiting for it, and so it finds out at its start if the machine has too little memory. A range that is being sent just when it should be collapsed stays on small pages.

## Filling

An engine copies a block piece by piece, and hashes each piece of the copy while it is in cache. From a cold source of 1 GiB, in GB/s:

| piece | 4 KiB | 16 KiB | 64 KiB | 256 KiB |
|---|---|---|---|---|
| plain copy | 5.4 | **5.6** | 4.9 | 5.3 |
| through a buffer, then non-temporal stores | 5.0 | 6.2 | 5.1 | 5.0 |

Non-temporal stores gained a tenth at best, which did not pay for unsafe code for one instruction set. They were a throwaway patch.
