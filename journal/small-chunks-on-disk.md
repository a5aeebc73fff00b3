# What small chunks cost the drives

## The problem

`harbor` with disks took 2.9 times the processor time of none, and `estuary` with drives filled 32 cores. Their chunks have about 1 KiB, and each is cut eight ways.

The first guess was that the writes cost that. A profile said otherwise: the threads that send and write fragments had 8% of the samples, and lookups in the holders' trees about a fifth.
A build that logged each pass and each search then showed 200 passes over whole stripes in 20 s, on 24 hosts and without a fault.

| cause | change |
|---|---|
| A rewind's copy is written before it is listed. A census may miss it meanwhile, and its next claim then *revived* it. That made its whole stripe due | Only the revived chunk is surveyed |
| Every holder named every new chunk to its neighbour | It does so only if their tallies differ. Those come with the pongs anyway |
| A small write took a stream: a thread at each end, and two turns of the holder's control thread | Up to 16 KiB for a holder goes on the control link (`small_writes`). Repairs keep to streams, which yield to turns |
| Telling whether a chunk is readable took time in the cube of its fragments | A mask of their indices |

## Each change

`bench/generate.py harbor --hosts 24 --set host_disk_bytes=33554432`, the first 20 s. One run each of a build for debugging on a busy machine, so only the counts are sound. Passes and surveys include the set-up.

| | passes | chunks surveyed | messages a turn | node time a turn, us |
|---|---|---|---|---|
| before | 248 | 1,688,000 | 19.3 | 4,167 |
| single chunks are revived, and the mask | 49 | 691,000 | 17.7 | 3,187 |
| and even tallies, and the search that was left out (below) | 51 | 142,000 | 15.6 | 3,532 |
| and small writes | 48 | 248,000 | 16.3 | 3,208 |

Small writes add to the count of messages, because exchanges on streams were never in it.

Then a release build on a quiet machine of 32 cores. It still left that search out, which saved about 0.9 messages a turn, and it logged each search.

| workload | | `tail_ms` | `node_us_per_turn` | bytes a block |
|---|---|---|---|---|
| `harbor --hosts 50`, 15 s | no disks, one run | 4.3 | 1,120 | 156 |
| | disks, [an earlier run](reconciling-what-changed.md) on another seed | 16.9 | 3,141 | 331 |
| | disks, seeds 9100 to 9102 | 33.6, 9.0, 9.9 | 2,008, 1,759, 1,918 | 276, 289, 289 |
| | seed 9102 with streams for all writes | 9.7 | 1,899 | 324 |
| `estuary`, seed 9100, 25 s | one run | 3,748 | 3,490 | 271 |
| | with streams for all writes | 6,357 | 4,055 | 324 |

The first runs of both workloads waited 605 s for their host's processors, and the others at most 21 s. No turn failed and no block was missed.
So `harbor` is at 1.7 times, where the goal is 1.2. Small writes save it no time, but the heaps of threads. They save time on `estuary`, whose batches have six chunks.

## What is left

**`estuary` still fills its processors.** With its set-up, that run had 1.1 million questions for marks and 0.5 million reports of reads, beside 0.5 million writes to holders.
Any write makes the next round a census, which asks all 128 owners. Asking only the shards of the records that have claimed would save little, since a holder has claims in nearly all.

| option | why not |
|---|---|
| Leave out the search before a cut's small copy is written | Built, and taken out. An open while the copy waits for its batch fails the replacement. That search lets the next attempt succeed at once. Without it a busy session might never be rid of its cut blocks |
| Let tiny batches wait for longer than 1 s | A crash would lose more |
| Three copies of a tiny chunk | A group has one layout. The reconciler, the tallies and the checks would all need a second |
| Rounds of 40 s where there are many owners | It should halve the marks. Not built |
| Keep the last page of a file in memory, to save a read for each write | Not built |

## What `losses` misses

One run of seed 7304 with `--shrink 8`, before these changes: 0.033% missed, and a tail of 710 ms. Each miss was sorted by its session's previous turn.

| the previous turn | blocks |
|---|---|
| had fallen back to its keys, and could not put its blocks | 5,354 |
| had fallen back, and had put them | 437 |
| was an ordinary one | 582 |

No turn missed over 356 blocks, so no long session was lost from the drives. The first row is [a known limit](recovered-lists.md#what-is-left): the put begins in a shard that is down, and so does each later one.
The 0.14% at full size did not show here. Repair that is starved of processors or of a shared drive would explain it, but that was not measured.
