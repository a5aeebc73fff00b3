# What grows in a soak

The first soak showed a node's resident heap going from 4.3 to 8.8 MB in 30 minutes, and etcd's file from 92 to 388 KiB, and could not say why. Nodes now count their live heap, runs
and log entries, and `bench/soak.py` reads those and etcd's own figures. The tables give medians of the first, middle and last ten minutes, for a node that is never struck.

## The live heap was warm-up

| 1858c72 | runs | live heap, KiB |
|---|---|---|
| sessions set up in one append (`--young`) | 9,681, 12,975, 14,172 | 4,197, 5,311, 5,686 |
| set up turn by turn | 16,127, 15,929, 15,745 | 5,771, 6,005, 6,057 |

The heap goes by runs, at about 320 bytes each. One long append makes runs of 64 blocks, turns make runs of 16, and the slowest sessions last for hours. The soak now starts
with the state that it tends to. Its load and faults are the same. What little is left stops at about minute 12, and is probably the history of moves filling its 2,048 places.

## etcd had three causes

- **It was not compacted.** Local clusters kept 10,000 revisions, more than a soak writes, and the flags that `tensorkeel certs` prints for production had no compaction at all. Both now keep a minute.
- **Shards were split for nothing, and shards never merge**: 256 became 358 and 389 in two soaks. After each change of a group, all holders ask about their copies at once. In a quiet
  cluster that looked like an owner with nine times the mean load. Counting only load that lasts two reports cut the new shards to 10 and 0. Those 10 were for about 40 requests a second each,
  so a shard is now split only above 100 (847939e). We had not thought of this one; counting keys found it.
- A forgotten node left its intent behind. Restarts leave nothing: a node's keys go by its name.

## Resident memory still creeps

Three soaks of one build (shortly before 847939e), on a busy machine, the first two side by side. The live heap went from 6.0 MB to 6.05 in each.

| mimalloc | resident, KiB | etcd in use, KiB | nodes' cores | verdict |
|---|---|---|---|---|
| as shipped, on huge pages | 17,333, 18,351, 19,293 | 120, 144, 152 | 1.12 | **failed**: resident, and etcd's use and file |
| `MIMALLOC_ALLOW_THP=0` | 11,299, 12,067, 12,427 | 116, 136, 140 | 1.20 | passed, by a hair: 2.98% against 3% |
| `MIMALLOC_ALLOW_THP=1`, which returns small ranges | 14,975, 16,421, 17,008 | 116, 136, 144 | | failed |

So nothing leaks, but the allocator holds about 0.1 MB a minute more, and half an hour does not show where that ends. We take it for fragmentation: lists of every length keep many
size classes in use, and slow sessions pin their pages. That is reasoned and not measured. Going without huge pages halves it but does not end it, costs processor time, and
switches them off for the arena too, so it was not adopted.

etcd's use creeps by a page every few minutes although its keys stay the same, probably as compaction leaves its tree's pages part empty. After the last fix a soak had 386 keys
throughout. That one was meant to run for 54 minutes and show a plateau. It ended at minute 23, when the shared machine ran out of memory and the kernel killed the replayer.

## An hour shows no end

At b06c456 a soak of 60 minutes had medians of 17,571, 19,084 and 20,461 KiB in its thirds, on a live heap of 5,923, 5,988 and 5,999. That is 70 KiB a minute, and hardly slowing. Nearly all of it lies in mimalloc's own mapping.
etcd's use stayed between 132 and 140 KiB, and its file went from 172 to 184. Two more settings of the allocator were tried, for 30 minutes each at 941b481, and both **failed**:

| `MIMALLOC_` | resident, KiB |
|---|---|
| `PAGE_FULL_RETAIN=-1`, `PAGE_MAX_CANDIDATES=64`: keep full pages, and look further for a well-filled one | 17,160, 18,112, 19,101 |
| `PAGE_MAX_CANDIDATES=64`, `GENERIC_COLLECT=500`, `MINIMAL_PURGE_SIZE=64`: collect often, and return small ranges | 14,454, 14,858, 15,994 |

So it is not whole pages that lie unused. Counting the pages of each size class, or a soak with the system's allocator, is the next thing to do.
