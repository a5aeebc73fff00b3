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

So it is not whole pages that lie unused.

## Lists spread over the size classes

A build of ed9b1ca that was never committed chose its allocator at the start, and walked mimalloc's pages at every sample. Means over the 48 nodes, in KiB:

| class, bytes | during set-up: touched, in use | ten minutes later | twenty |
|---|---|---|---|
| 768 | 401, 396 | 426, 127 | 423, 132 |
| 1,280 | 221, 217 | 246, 71 | 240, 70 |
| 3,584 | 20, 15 | 142, 100 | 168, 103 |
| 7,168 | 31, 28 | 177, 135 | 208, 142 |
| all | 3,188, 2,368 | 9,017, 6,299 | 9,497, 6,333 |

So the guess was right. Each class keeps the pages of its fullest moment while others fill. A list of runs is copied at its exact length and doubles from there, which reaches every class; that these
lists are the ones is read from the code, as the walk sees only sizes. Each class above 10 KiB also takes a page of 512 KiB for a few lists, eight of them in all, and huge pages make all of that resident.

Sizes from 512 bytes to 128 KiB are now rounded up to powers of two (e1d220d). With that, to 64 KiB, the classes of 1 to 8 KiB together touched 4,490 KiB at minute 16 and 4,550 at the end.
It costs no processor time that we could see. `harbor --hosts 64`, alternately without and with, on a busy machine: 2.13 and 2.05 cores, 1.88 and 1.90, 1.76 and 1.56, 1.89 and 1.79. Overhead fell from 184 bytes a block to 159.

**It is not enough.** Up to seven soaks shared 14 cores with builds, and were starved at times, so their bursts were larger than a lone soak's. None was built with LTO. Those given by minutes were stopped early.

| | resident, KiB | |
|---|---|---|
| mimalloc as it was | 17,277, 18,293, 19,276 | **failed**, 5.4%, and etcd's file |
| the same, as released | 17,393 at minute 10, 18,228 at 16 | |
| a forced collection every 10 s, `ALLOW_THP=1` | 15,077 at minute 10, 15,936 at 20, 16,915 at 27 | 5% more processor time |
| glibc | 8,685 at minute 8, 9,041 at 13 | 11% more |
| jemalloc | 9,342, 9,504, 9,868 | **failed**, 3.8%, and all of etcd's figures. 7% more. 71 turns failed, with waits of up to 41 s; probably the starvation, but not looked into |
| jemalloc, one arena, decay in 1 s | 9,130 at minute 8, 9,234 at 14 | 10% more |
| jemalloc, one arena, rounded | 9,327 at minute 8, 9,854 at 13 | |
| jemalloc, one arena, on huge pages | 11,542 at minute 10, 12,433 at 19 | |
| mimalloc, rounded to 64 KiB, `ALLOW_THP=0` | 11,332 at minute 10, 11,854 at 19 | |
| mimalloc, rounded to 64 KiB | 15,177, 15,781, 16,477 | **failed**, 4.4% |
| mimalloc, rounded to 128 KiB, with the coarser splits below (**kept**); alone for its last ten minutes | 14,465, 15,376, 15,883 | **failed**, 3.3% against 3%. Nothing else grew |

Processor times are from one sample of 30 s side by side, but for jemalloc's 7%, which is of the whole soak. mimalloc 2 was not tried.

Alone on eight cores, 2f733d7 failed too: 14,685, 15,456 and 16,160 KiB (4.6%), and in an hour 16,638 to 17,596 from the middle third to the last. So rounding lowered the level, but we cannot say that it slowed the creep.

What is left comes in steps: a node's mapping mostly holds 12, 14 or 16 MiB, whole huge pages, and the mean rises as single nodes take one more. Its live pages span about 12 MiB. We take the steps for the bursts
around faults, whose memory is not given back in less than a huge page, but did not show it, nor where they end. By the end, half of the nodes also hold a live buffer of 256 KiB, which was not identified. Measuring the heap's peaks is the next thing to do.

## etcd's file is a high-water mark

Read every 3 s, the file took its large steps at the second of each minute's compaction: from 96 to 128 KiB, and from 132 to 156. A compaction copies every page that has an old revision in it, in one transaction, and the
file never shrinks. So it stands at the worst minute so far, and with about 50 pages, two more fail the soak. It does end. A lone etcd was given a soak's 430 keys, and for each minute 45 rewrites and a compaction.
Its file had 224 KiB after 15 such minutes, and 228 after four hours and after 24.

One part was our doing. In four starved soaks the keys went from 385 to between 400 and 445. Where the log of decisions survived, hosts that faults strike had served 287 requests a second, probably a backlog, and shards with 102 and 139 of them
were each split in 16, because parts were sized by a mean of under 30. A shard is now split into no more parts than bring it under 100 a second (123a44b), which halves those. Where the mean is over 200, nothing changes.

## Resident memory was the high-water mark of bursts

A build of 1771e66 that was never committed noted a backtrace for each allocation of 512 bytes or more, and the peaks between samples. Means over the 48 nodes, in KiB, with sizes as rounded:

| second of the timed part | live | peak within a minute | mimalloc's pages | resident in its mapping | nodes at 12, 14, 16 MiB | resident elsewhere |
|---|---|---|---|---|---|---|
| 140 | 6,970 | 7,964 | 9,839 | 12,553 | 41, 7, 0 | 933 |
| 320 | 7,258 | 8,396 | 10,508 | 14,170 | 3, 45, 0 | 933 |
| 840 | 7,386 | 8,552 | 10,851 | 14,515 | 0, 44, 4 | 941 |

The mapping was resident from its start to the highest huge page that had been used, nearly without a gap. That was almost 4 MiB beyond the pages in use, and each larger burst moved one more node up by 2 MiB. There are two kinds:

- **Fetches, all the time**, which we had not suspected. A reply with inline bytes has up to half a MiB, and each end held it both decoded and encoded.
- **Shards' states at faults.** They put up to 1 MiB in the links' queues and 0.6 MiB in decoded lists. They are rare for any one node, so they are probably what kept setting records.

Wrong guesses: stacks and threads that come and go do not matter, as the last column shows. The buffer of 256 KiB is the one that reads an engine's calls. It is kept on purpose, and added 30 KiB to the mean in five minutes.
The history of moves takes its last 64 KiB at about minute 10.

Three changes followed:

- **Huge pages cover only what is in lasting use**, and free pages beyond that go back every 5 s (5a19a80). Small pages throughout (`ALLOW_THP=0`) cost 9% and 6% more processor time side by side.
  This does not end the high-water mark within each size class, and the part that stays on huge pages is wholly resident, as it was before. A heap that stays above about 30 MiB is left to mimalloc, and was not soaked.
- **Inline replies go in parts of 16 runs** (d46830e). The peak within a minute fell from 1,150 KiB above the live heap to 600. The sender's queue still holds the whole reply, and shards' states still go whole.
- **Lists of runs grow to the next power of two of bytes** (40efcf6). They had doubled their exact length, and were then rounded up again.

| | resident, KiB | |
|---|---|---|
| before, with backtraces | 15,498 at minute 14 | stopped early |
| the first two changes in an earlier form, with backtraces | 12,865 at minute 14 | stopped early |
| all three, without LTO | 11,774, 12,172, 12,292 | passed, 1.0%, on a live heap that grew by 1.1% |
| all three, as released | 11,687, 12,087, 12,251 | passed, 1.4%, on 0.8% |

Those two are the only whole soaks of the change. They were built on 2dbae5b and ran side by side on 12 cores, along with builds and tests. Neither had a failed turn or a wrong block. We did not soak each change alone, nor for an hour.

It costs about 1.5% of the nodes' processor time. `harbor --hosts 64`, alternately without and with, on a busy machine: 1.38 and 1.44 cores, 1.40 and 1.48, 1.46 and 1.39, 1.34 and 1.36, 1.68 and 1.69.
The slowest 1% waited 3.1 and 2.8 ms on average, which is within the noise. Overhead fell from 158 bytes a block to 147.
Two pairs of `turns --shrink 16` show no cost beyond their noise: 0.47 and 0.52 cores, 0.54 and 0.44, with tails of 8.2 and 7.4 ms, 9.5 and 7.5. In both comparisons the build without the change was a few commits older.

At d72e437 the hour passed, and 30 minutes [failed by one page of etcd's](earlier-checks.md#the-soak). The change seems to have cured `rollout`'s stalls on the Xeon too, and may have made `harbor --load 4` worse: see [the benchmarks](../docs/benchmarks.md).

## Pages were the wrong measure

That failure was 132 against 136 KiB in use, in a figure that wandered between 124 and 176 while the keys stayed at 385. etcd's records are about 36,000 bytes, so three quarters of those pages are old
revisions and empty space. A limit of one page failed on noise. It could also miss a leak of a tenth of the records, which is less than a page.

The pages stood for three things, and the soak now measures each:

| what could grow | measure | limit |
|---|---|---|
| the records, in number or in size | keys, and the bytes of all keys and values | 3%, about 1,100 bytes or a quarter of a page |
| their history | the age of the oldest revision that is not compacted, at every sample | 200 s, where 120 are by design |
| anything else | pages in use, and the file | ten pages |

The last is looser than it was. Dropping it would have left nothing to notice a rising rate of writes, and a longer soak would only have failed on noise less often.
`bench/test_soak.py` gives a real etcd a soak's records and rewrites, and plants a key every 30 s, 200 bytes a minute in one record, and a compaction that stops for the last five minutes. Each is found,
and the same run without a leak passes. In that test the median of pages in use moved by nine between two thirds with nothing planted, so there it is not judged.

One whole soak of 30 minutes then passed, on a very busy machine. The records went from 35,936 to 35,929 bytes, the pages from 144 to 148 KiB, and the history reached 144 s. In a soak of six
minutes, one record was made to grow by 600 bytes a minute. It failed, on 39,006 against 40,230 bytes, and on its pages too.

## Does the tuning still earn its place?

Four soaks of 30 minutes ran side by side on a very busy machine, with 32 hosts each. They were one build of c2fcb90, before the store was redesigned, with a throwaway switch for each part.

| | resident, KiB | last third over middle | live heap, KiB | bytes a block | nodes' cores |
|---|---|---|---|---|---|
| **all of it** | 13,883, 14,375, 14,630 | 1.8% | 6,649 | 219 | 0.85 |
| without `fringe` | 15,766, 17,101, 17,813 | **4.2%** | 6,651 | 240 | 0.83 |
| without `size_classes` and `lists` | 16,004, 16,660, 16,830 | 1.0% | 7,000 | 234 | 0.86 |
| none | 20,614, 21,950, 22,733 | **3.6%** | 7,005 | 275 | 0.84 |

All three stay. Without `fringe` the soak fails. The other two save 2.2 MB and 15 bytes a block, and `lists` alone a twentieth of the live heap. None has a cost in processor time that shows here.
The last two runs also failed on descriptors, which went from 51 to 53. That was not looked into.

A second reader then planted a lease every 10 s. Leases lie in no range of keys, and they moved the median of pages in use from 148 to 150 KiB, so neither the old rule nor the new one found them. They are now counted.

## Two soaks of eedd9e1

Each had a virtual machine of 8 cores to itself. The figures are medians of a node in each third.

| | resident, KiB | live heap, KiB | descriptors | verdict |
|---|---|---|---|---|
| `--seed 34002`, 30 minutes | 18,170, 18,374, 18,563 | 11,586, 11,846, 11,888 | 81.1, 83.0, 85.4 | passed |
| `--seed 34003 --disk 32`, 45 minutes | 63,674, 75,389, 74,982 | 20,650, 21,648, **22,697** | 195, 254, 241 | **failed**, on the heap |

The first had 2,301,208 turns, none failed, and no wrong block. **It passed narrowly**: descriptors rose by 2.9%, where 3% is allowed, and [had failed](bugs-found-by-checking.md#the-soak-failed-on-descriptors) at 3.2% before.
They rose in steps, at minutes 13, 20 and 26, by 4.7 in all. Two more connections to etcd do not explain that much.

The second had 3,449,221 turns, none failed, and no wrong block. Resident memory and descriptors, which had grown at f5a7baf, levelled off at about minute 25. **But the live heap rose by 4.8%.**
It gained about 80 KiB a minute from minute 10 to 33, while the chunks in memory stayed level. For the last 13 minutes it stayed between 22,592 and 22,779 KiB.
That looks like a slow warm-up of the disk tier's tables. **The cause was not traced**, and 13 minutes do not show that it has ended.
