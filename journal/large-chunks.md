# Large chunks

**The problem.** A chunk ended at 64 blocks or 4 MiB, so with real blocks of 2 MiB it had two. The directory, the marks, the holders and a fork all cost by the chunk.
A host with 28 TB had 40 million fragments, and a fork of 12,500 blocks listed 6,250 chunks. Benchmarks with tiny blocks had hidden that.

## The options

An independent tester (a model) replayed 23,669 recorded turns through a model of each. Fragments are millions, on 28 TB with 6+2, and wear is relative.

| option | 2 MiB: fragments | wear | 57 KB: fragments | wear |
|---|---|---|---|---|
| 4 MiB and 64 blocks | 40 | 1.00 | 79 | 1.00 |
| **32 MiB and 1,024 blocks** | 5.6 | 1.00 | 44 | 1.00 |
| that, and [merging](merging.md) idle chunks under 4 MiB | 5.6 | 1.00 | 10 | 1.19 |
| merging everything into runs of 128 MiB | 1.4 | 1.99 | 4.5 | 1.74 |
| a tail in memory, and runs that are written once | 1.3 | 1.00 | 4.3 | 1.00 |

Runs have fewer entries, but put a second kind of entry into copies, marks, repair and reads. A tail in memory is also lost by two crashes that 6+2 outlasts.

## What was built

A chunk ends at `chunk_size`, at 1,024 blocks or at 32 KiB of keys. Old chunks are valid as they are.
The default size is 32 MiB, but no more than a 64th of the memory, and no more than the link carries in 8 ms. It is a power of two, so that hosts which differ a little cut alike.

**The first version had no bound by the link, and a story failed.** On a link of 42 MB/s a fetch of 8 MiB was two chunks. Beside faulty drives it took over 1.4 copies' time.
A read from the drives is pulled, put together and checked by the chunk, and a lane carries whole chunks, so nothing overlapped.
That probably also explains why the tester's trial cost `workday` 4 to 7%: its links are a 128th of real ones. With the bound its chunks have 1 MiB, as before, and its tail went from 392 to 391 ms in one pair of runs.

Hosts with different sizes give no wrong answer. Equal blocks then make different chunks, which share no room, and an append that is repeated on another host gets `Moved`.

## What it costs

The first 40 s of `turns-capped`, on a quiet machine, with seeds 7101 to 7103 and a release build in 16 units. Its links make the default 16 MiB.

| `chunk_size` | `tail_ms` | `p50_ms` | messages a turn | the nodes' ms a turn |
|---|---|---|---|---|
| 4 MiB | 520, 551, 419 | 15.7, 16.3, 17.3 | 29, 28, 29 | 41, 43, 44 |
| 16 MiB | 490, 550, 477 | 15.6, 17.5, 18.1 | 26, 25, 26 | 35, 42, 42 |

The mean tail is 2% longer, and the worst pair 14%. `hybrid`, and the count of fragments on full drives, were not measured.

- A turn's ten new blocks of 2 MiB are one chunk, so one lane fetches them where five did, and a stream's first block comes with all of its chunk.
- A rotten block loses its whole chunk.
- A header can have 56 KiB. A count by keys reads as much of it as the chunk's number of blocks suggests.
