# Slabs or extents

## The problem

With blocks of mixed sizes, a host evicted sessions while a tenth of its memory [lay in holes](closing-holes.md). Slabs promise to bound that, since an engine has one block size or a few.
We had [set them aside by reasoning](arena-allocator.md), and never built them.

## What was built

**Slabs** are in a4f6504, behind the same interface, and pass the crate's tests. A size that recurs has a class of its own, and others are rounded up, to 16 classes for each doubling.
A segment is cut to a whole number of slots, so equal blocks fill the arena, and it returns to a common pool once it is empty. Weights, and blocks of over half a segment, come straight from that pool.
Compaction empties the emptiest segments of a class into its fullest.

**The benchmark** is `cargo run --release --example fragmentation`. It drives the real arena with sessions that grow side by side, are viewed, fall idle and are freed.
The favoured size changes each time that twice the arena has been allocated. Sizes are scaled down by 4, and by 64 for the largest host. It takes about four minutes.

| sizes | |
|---|---|
| one | 2 MiB |
| engines | 896 KiB, 1,098 KiB or 2 MiB for each session |
| wide | one of five for each session, from 256 B to 3 MiB |
| odd | another for each block, from 32 B to 3 MiB |

## The numbers

Means of three seeds. All but the times are deterministic. With one size, nothing is evicted or copied at nine tenths, by either allocator.

**How full the arena is at the first eviction**, in percent, as demand rises. Views of freed sessions are not counted, so one size reaches 94.0, 99.5 and 100.

| host | sizes | extents | **extents, compacted** | slabs | slabs, compacted |
|---|---|---|---|---|---|
| 112 MiB | engines | 92.0 | **92.2** | 92.0 | 90.6 |
| | wide | 64.1 | 92.0 | 65.4 | **94.3** |
| | odd | 81.7 | **96.5** | 70.9 | 90.9 |
| 512 MiB | engines | 93.8 | 94.4 | 92.8 | **95.3** |
| | wide | 78.9 | **95.8** | 64.0 | 90.9 |
| | odd | 81.0 | **98.0** | 80.3 | 90.6 |
| 16 GiB | engines | 94.5 | 95.6 | 70.5 | **97.1** |
| | wide | 92.0 | **96.3** | 64.1 | 95.8 |
| | odd | 93.7 | **98.5** | 57.7 | 82.4 |

**Bytes evicted, and copied, for each 100 allocated**, while sessions take nine tenths:

| host | sizes | extents | **extents, compacted** | slabs | slabs, compacted |
|---|---|---|---|---|---|
| 112 MiB | engines | 1.1 | 0.3, 2 | 1.1 | 0.3, 2 |
| | wide | 15.8 | 3.2, 24 | 14.8 | 2.6, 19 |
| | odd | 8.3 | 0, 17 | 16.9 | 2.1, 36 |
| 512 MiB | engines | 0.3 | 0, 1 | 0.4 | 0, 0 |
| | wide | 10.9 | 0, 19 | 16.2 | 7.2, 12 |
| | odd | 5.8 | 0, 9 | 17.4 | 4.5, 77 |
| 16 GiB | engines | 0.01 | 0, 0 | 21.1 | 0, 14 |
| | wide | 6.0 | 0, 9 | 18.0 | 0, 12 |
| | odd | 1.3 | 0, 1 | 29.4 | 14.5, 12 |

**On the host of 16 GiB**, compacted:

| | one | engines | wide | odd |
|---|---|---|---|---|
| stretches in a chunk, each one call to send: extents | 1.0 | 1.1 | 1.1 | 1.4 |
| slabs | 1.8 | 1.7 | 1.6 | 8.0 |
| µs to reserve and free a chunk, on a busy machine: extents | 1.7 | 2.2 | 3.7 | 3.0 |
| slabs | 6.0 | 6.7 | 6.1 | 22 |
| percent full when nobody frees: extents | 100 | 93.6 | 95.1 | 97.8 |
| slabs | 100 | 96.6 | 96.2 | 84.6 |

## The choice

**Extents with compaction stay.** In the case that slabs were meant for, a few engines on a large host, extents need no compaction at nine tenths, and slabs copy a seventh of all that is written.
Slabs win only where such a host is always full: by 3% of its memory, and with half as much copied.

A segment mixes the blocks of sessions that grow side by side, and those die at different times. So when the favoured size changes, nearly every segment of the old class keeps a few blocks, and none returns to the pool.
A hole between extents is of use to the new size as soon as it is large enough.

## Wrong guesses

We expected large segments to keep small blocks out of the way of large ones. The smaller the segments, the better slabs did, because more blocks bypassed them. Evicted for each 100 allocated, on 512 MiB, with compaction, in a draft:

| segments in the arena | engines | wide | odd |
|---|---|---|---|
| 64 | 0.3 | 3.2 | 85 |
| 256 | 1.0 | 6.5 | 58 |
| 256, and shorter for a class with few blocks | 0.8 | 7.3 | 13 |
| **1,024**, as above | 0 | 7.2 | 4.9 |

## What is left

- On a tiny host, the small blocks of a few viewed sessions can lie in every stretch of 3 MiB. Both allocators then evict at nine tenths.
- Compaction in a cache that is always full copies 30 to 60 bytes for each 100 allocated, for 1 to 10% more memory. A node does not compact then.
