# Writes beside reads

`workday --load 1.5` had a tail of 4,870 ms, and [missed whole sessions within 4 ms](serving-more.md#packing-made-the-median). They might have been unwritten, evicted from the drives, or shed.

All traces here are `workday --shrink 4`, and each figure is one run, of seed 1 unless another is named. *Real* is a release build without LTO, alone on a quiet machine of 32 cores.
*Simulated* is a throwaway story that replays the trace on the [whole-node simulator](whole-node-simulator.md). It takes 10 GB, and four minutes for 50 s. The options were throwaway switches.

## They were never written

The story read each node's status every second. In 50 s, `WriteQueue::admit` turned 0.24 GiB away, all in the first 20 s, when no drive was half full. One host had 96 of its 112 MiB waiting to be written.
Shedding cost only some tens of blocks a turn.

Under `cache_disk_rate`, each read books one piece of the rate at a time, and so does a drive's only writer. With precedence it was one among many.
Unwritten chunks then push active sessions out of memory, whose reads take still more from the writer. After 5 s of that, new chunks are left off the drives.

**With precedence, the writer now books as much as all reads together.** Drives without a cap order nothing, and are not affected.

## The roofline

The trace begins with a surge, since sessions that do not fit its set-up start afresh. Its first 10 s append 1.9 GiB, and later ones 0.5.
With what the set-up leaves queued, the drives must write about 2.1 GiB in that time, of the 4.1 that they can move. Reads ask for about all the rest. Later the drives are two thirds busy.

| an LRU model of the whole trace: GiB read back | memory as it is | 1.2 times | 1.3 | 1.4 |
|---|---|---|---|---|
| least recently used | 56 | 32.5 | 24.9 | 19.2 |
| heads last | 60 | 35.7 | 27.4 | 21.1 |
| with each session's usual pause added to its age | 50 | 31.6 | 24.7 | 19.3 |
| an oracle | 25 | 15.0 | 11.7 | 9.0 |

So guessing pauses is worth next to nothing once memory is packed. Packing gave only 1.17 times the memory: 72 MiB were packed, 30 raw and 10 free. The free ones are probably what unpacking has evicted and packing has given back.

## Options

*Share* is the change above. The mean of the slowest 5% is steadier than the tail of so short a run.

| load 1.5 | simulated: tail; slowest 5% | real, 30 s: tail; missed | |
|---|---|---|---|
| as it was | | 3,144; 0.45% | |
| **share** | 1,354; 973 | 1,456; 0.03% | kept |
| and packing beyond a trickle, with no heads spared then | 1,533; 1,039 | | packs too late in the surge |
| and fetches admitted in their order of arrival, into three quarters of memory | 1,431; 1,004 | | too little for a change of overload's order |
| **share, that packing, and unwritten bytes taken off the trickle** | 1,058; 806 | | kept |
| three quarters of the rate for writes, with earlier packing and that admission | 1,620; 1,011, against 1,277; 940 with half | | reads wait instead |

Those simulated 20 s. The next simulated 25 s, by a story that wrongly rested between the set-up and the timed part.

| with the share | simulated | real, 30 s | real, at load 1 |
|---|---|---|---|
| alone | 1,313; 895 | 1,456; 0.03% | 383 ms before the share |
| appends throttled from half of memory, writes urgent from an eighth, fetches in order of arrival | 1,282; 779 | **5,621**; 0.74% | |
| and a window of reads that grows with the backlog | 1,445; 810, with misses | 5,078; 1.1% | **510** |
| the same throttle, the oldest fetch first on drives too, and large reads in order of arrival | 2,114; 1,236 | | |

**The simulator misled us about the throttle.** The replayer starts its clock as the set-up ends. A later throttle probably just leaves twice the backlog for the surge. That was not tested apart from the other two changes in its row.

## Packing only while a node thrashes

A node kept as much packed as it had read back in about 5 s. At load 1 that is a quarter of its memory, and gains the tail nothing. On real nodes it cost 0.5 ms of the median and an eighth of their processor time.
Now three eighths of memory count as a trickle, less what is unwritten, and four times the rest is packed. While anything is beyond the trickle, heads age like all else, which saves a tenth of the reads.

## The outcome

Real nodes at 74980bd7, which also has others' changes to messages and drives. No block was missed or wrong, and no turn failed.

| | seed, seconds | `tail_ms` | of it, in appends | after the first 20 s | `p50_ms` | the nodes' ms a turn |
|---|---|---|---|---|---|---|
| load 1.5, **before**, which missed 0.45% | 1, 30 | 3,144 | 230 | | 7.7 | 37.0 |
| load 1.5 | 1, 30 | 1,084 | 715 | 518 | 6.6 | 33.9 |
| load 1.5 | 9601, all 120 | 611 | 85 | 592 | 6.8 | 33.9 |
| load 2, the picker, twice the drives | 9602, 30 | 992 | 683 | 299 | 9.3 | 34.7 |
| load 1, **before** | 1, 30 | 383 | 20 | | 2.4 | 19.1 |
| load 1 | 1, 30 | 374 | 11 | 330 | 2.1 | 17.8 |
| load 1 | 9601, all 120 | 453 | 18 | 465 | 2.3 | 20.2 |
| load 1, the picker | 9501, 25 | 165 | 8 | 242 | 3.0 | 12.1 |
| `hybrid` | 9603, 25 | 321 | 2 | 358 | 2.6 | 16.2 |
| load 1, fp8 | 1, 30 | 572 | 98 | 434 | 2.4 | 25.8 |

**The goals of 500 ms are missed, and so is 380 on a whole trace,** whose floor is 436. The earlier code was not run on that seed.
With the picker, the simulated tail was 144 ms before the last change, and 161 and 169 after. Most of that is in appends, and is not explained.
fp8 wrote 1.24 times the bytes of bf16. Since bf16 packs by 1.46, fp8 packs by about 1.17.

## Left

- In the simulator, three quarters of the tail at load 1.5 are now large appends that the throttle holds for its full second. It cannot tell an engine that would write without end from a surge that will pass.
- The picker does not know of a host's unwritten bytes, and sends it new sessions all the same.
- Fetches are admitted largest first. On a host that the trace's router overloads, short sessions waited 3 s, which that order would explain.
- **The median against 0.1.0 compares unlike things.** Its replayer kept each handle, and today's opens the session at every turn, as the adapters do. That open is 0.7 to 0.9 ms, which is nearly all of the difference. 0.1.0 was not run with opens.
- A profile of a development build on a busy machine was flat. The control thread takes a third, packing and unpacking 9%, and switching threads 9%.
