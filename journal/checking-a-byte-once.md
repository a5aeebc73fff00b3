# Checking a byte when it is loaded, and only once

**The problem.** Since [a local hit served rot](bugs/local-hit-serves-rot.md), every rank hashed every whole block of every resolve. With eight ranks that is eight passes over
the context in each turn, even if the engine holds it already. A turn of 6.4 GB at home took 418 ms, and 13 without the hashing.

## What each change gains

`bench/real_turns.py --blocks 1200`: 2.5 GB in blocks of 2 MiB and chunks of 4, eight ranks and their node on eight cores with `processors = 8`, and the source on four.
The builds have no LTO. They took turns twice, with three turns each time, and each cell has both medians.
The machine had a load average of 100 to 200. So these are seconds of processor time for each GB, a third to a half more than on a quiet one.

| the ranks' s/GB | at home, held by the engine | at home, all loaded | on a new host |
|---|---|---|---|
| before | 0.63, 0.67 | 0.63, 0.67 | 0.73, 0.77 |
| checking on load | **0.008, 0.009** | 0.63, 0.71 | 0.63, 0.74 |
| and leaves | 0.008, 0.008 | **0.088, 0.102** | not run alone; as at home, plus the stream's calls |
| and not what the node has just checked | | | **0.062, 0.058** |

A profile shows no hashing in the ranks on a new host. What is left is their calls, one for each chunk.

With chunks of 32 MiB and default settings, at 6.4 GB (`--blocks 3050`), in six turns at a load average of 110:

| | s/GB in all processes | the wait, ms | the goal |
|---|---|---|---|
| at home, held by the engine | 0.004 | 15 to 44 | 15 ms |
| at home, all loaded | 0.08 | 236 to 436 | 90 ms |
| on a new host | 0.38, 0.37 | 721 to 1,078 | 280 ms, 0.38 s/GB |

At a load average of 42, three turns each took 11 to 19, 140 to 206 and 402 to 463 ms, the last at 0.41 s/GB.

**The waits miss their goals here, and were not measured on a quiet machine.** The processor time of a loaded turn at home would take eight free cores 65 to 80 ms, and that of a fetch 230 to 265.
With `processors = 4`, the former default on eight cores, the fetch took 811 to 971 ms, so this machine showed no gain from using all eight. A quieter one had, before these changes: 300 ms against 374.

## Checking on load

A cache that is `checked_on_load` pins without reading. `Blocks::checked` hashes a range and gives a readable view of it, and a plain resolve is that for all blocks.

| how unchecked bytes are kept from an engine | |
|---|---|
| A type of its own | Cache, session, turn and both streams would each need a twin or a parameter |
| The caller promises to check | One forgotten call serves rot, and no test shows it |
| **The view knows** | Rust panics at a read of unchecked bytes. Python checks that block first, so a forgotten call costs only time |

`Pages.load` checks a batch and then queues its copy, so on a GPU the next check runs while that crosses the bus. The other order would put unchecked bytes in pages.
SGLang takes the least of its ranks' counts, so one rank's damage ends the prefix of all.

**Ranks that load the same bytes** may each check a share. It goes by the version, since positions would need every rank to count alike through different batches.
Equal versions are not enough, though: one rank may have pinned a copy that rots, and the next its replacement, or a copy on another host. So they also compare `places`.
SGLang has no way to compare that, so there each such rank checks all that it loads.

A turn that adopts blocks no longer hashes them if they are checked on load. They keep their versions, so the rot is found by whoever loads them.

## Leaves

Versions stay as they are. The node hashes each block a second time while it is in cache, and keeps the digests in its index, under a checksum with the version.
If they are absent, rotten or do not match, the rank hashes the whole block.

| leaves | a rank of eight reads, of a block of 57 KB; 768 KiB; 2 MiB | the index, for 2 MiB |
|---|---|---|
| 64 KiB each | 8; 1.3; 1 times its part | 528 bytes |
| **eighths of the block** | **its part** | **144 bytes** |

Eighths round as parts do, so they fit two, four and eight ranks at any length. Sixteen ranks read twice their parts.

The second hash costs 0.02 to 0.035 s/GB in a bare loop, beside 0.12 for one hash and the stores. CRC-64 cost the same, and steps of 1 or 2 KiB more.
Every fetch pays it, also for an engine with one rank. That engine no longer hashes what has just arrived, which saves more.
Ranks no longer hash the parts that they write, whose digests nobody used. An append went from 0.39 to 0.46 s/GB in the ranks to 0.27 to 0.33, and from 0.13 to 0.15 in the node to 0.20.
A writer without ranks hashes its blocks itself, and sends no leaves. Only ranks that read those on the same host would gain by them.

Checkpoints of XXH3's own state would be leaves for free, but no library shows that state.

## What the node has just checked

The arena counts the chunks that it has verified on arrival, and each keeps its number. A call or a stream notes the count when it begins, and its answer marks the chunks with a higher one.
A prototype compared the engine's clock with the node's instead.

## Weights

A rank cannot check only what it loads: engines hand it whole tensors, and its slices are strided through them. So the node checks, and remembers for each chunk after which open it did.
Ranks that have opened a model together share one pass, and a version that has just been fetched needs none. The price is that the pass takes the node's processors, and has a timeout for each shard.

Eight processes opened 0.5 GB that was in memory, on eight busy cores, three times:

| for each GB | the ranks, s | the node, s | the wait, ms |
|---|---|---|---|
| each rank hashes | 2.2 to 2.3 | 0.02 | 642 to 697 |
| the node hashes | 0.02 | 0.28 | 179 to 199 |

The goal is 40 ms, which that pass would take on eight free cores. That was not measured.

## What failed

**A wrong guess.** Leaves first seemed to cost 0.3 s/GB. In a build of 16 units without LTO, the compiler left calls inside XXH3's streaming loop, which then ran at about a fifth of its speed.
`core` is now one unit there. The first two rows above still have the slow loop, which nodes and writers use but checks do not.

**Time slices for small turns.** Turns of 20 MB ran beside a fetch or a check of 2.1 GB, all with eight ranks on two cores. Linux lets a thread with a shorter slice preempt one with a longer, at no cost to that one's share.

| a small turn's median and 90th percentile, ms | beside the fetch | beside the check |
|---|---|---|
| alone | 9, 16 | |
| default slices | 14, 21 | 16, 31 |
| 0.3 ms for the control thread | 16, 26 | 15, 41 |
| 12 ms for the long fetch and check | 12, 18 | 14, 26 |

That is one sitting at a load average of 120, and the gain is within its noise. A small turn loses about 6 ms, where the long one takes 130 to 1,000. So no slice is set.
