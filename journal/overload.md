# Overload: queues instead of loss

## The problem

Past its capacity `turns` did not merely queue. Blocks were missed, calls ended in `Full` by the thousand, and turns failed. We had blamed partial fetches that crowd each other out
([the slowest turns](the-slowest-turns.md#under-more-load)). **That was only a part, and not the first.**

All figures are from one machine with 32 vCPUs of an Intel Xeon that was **busy with other work** (a load average of 15 to 90), one run each, from builds without LTO. Tails in overload
differ by a factor of two between runs, so look at the misses and the errors. *Small* is `turns --shrink 4 --load 14` on four cores, and *full* is `turns --load 12`.

## Where the memory was

A throwaway patch had each node say ten times a second who held its memory. Shares of all nodes' memory, in the fourth second of overload:

| | load 6, which it bore | small | full | full, 10 s later |
|---|---|---|---|---|
| idle homes | 58% | 0.2% | 18% | 32% |
| homes in use | 6% | 38% | 33% | 11% |
| copies that the next home still needs | 1% | 32% | 14% | 26% |
| views of sessions that had left or were freed | 0.5% | 30% | 11% | 1% |
| spares, and free | 35% | 0.6% | 23% | 29% |
| runs on their way | 0.3% | 2% | 2% | 0.5% |

1. **Engines fall behind first.** The replayer checks each answer before it releases it, at a low priority. Its views outlast their sessions' stay, and the node evicted only copies for want of memory that was
   a fraction of a second away.
2. **The backlog takes memory of its own.** An agent's next session begins on time even if its last is late and not yet freed, so live data grew from 67% of memory to 90%.
3. **Then it locks.** In the last column nothing was appended for 20 s while 29% of memory was to be had: the sessions that waited on a few hosts kept each other out, and their former homes had to keep them.

Speculative copies were not to blame. They already stop on a busy machine, and fetched next to nothing. Nor was the number of fetches at once, which `fetch::plan` already serves one after another.

## What was tried

| small | seconds of trace | `tail_ms` | `miss_ratio` | `Full` | failed turns |
|---|---|---|---|---|---|
| as it was | 6 | 13,000 | 0.027 | 14,258 | 0 |
| a line, in which a call waits if what is leaving its node would cover it | 6 | 11,500 | 0.016 | 3,836 | 0 |
| every call that lacks room waits, for up to 15 s | 6 | 31,700 | 0.006 | 16 | **1,492** |
| as it was, three runs | 4 | 9,400 to 11,800 | 0.022 to 0.028 | about 10,000 | 0 |
| up to 4 s, and **before** the open instead of after it | 4 | 12,000 | 0.0016 | 0 | 0 |
| and no moves for room that is coming or for calls far back in the line, two runs | 4 | 6,100 and 16,400 | 0.0001 and 0.0019 | 0 | 0 |
| and new sessions wait behind all others | 4 | 5,900 | 0 | 0 | 0 |

**Waiting after the open is a deadlock.** An open makes the former home keep its copy, which can then be neither moved nor spared. Three quarters of all memory ended up in such copies, each waiting for room that the
others held. So only a call that finds the line empty waits after its open. The rest look the session up and wait before it.

**Relief must not serve the whole line.** When it did, its moves were up to four fifths of all that was fetched.

**A cluster that is really too small must not wait.** There a wait only puts off an eviction. `turns --shrink 4 --load 2`, 12 s, with 55% of its memory:

| a call waits long if | `tail_ms` | `miss_ratio` |
|---|---|---|
| never, as it was, three runs | 990 to 1,110 | 0.10 |
| some other node has an eighth of its memory vacant | 3,250 | 0.08 |
| some other node has or is about to have that | 20,800 | 0.05 |
| the nodes have 14% on average, counting copies that a next home needs | 5,330 | 0.08 |
| **19% on average, counting only views**, two runs | 880, 960 | 0.10 |
| **the same, and until it falls to 12%** | 1,040 | 0.10 |

Without that last step, full-size overload now and then passed for a lack of memory, and missed 0.0008 to 0.0016. With 75% of the memory the tail was 410 to 510 ms, against 380 to 1,470 before.

## What is built

`steering::admission` keeps the line, and [docs/policies.md](../docs/policies.md) has its rules. Only opens and forks still wait there beforehand ([why](waiting-for-room.md)). A call that has waited in vain goes ahead, and evicts or gets `Full` as before. A view that is never released
costs one wait of a second. A small turn of a session that exists never waits behind a large one. The first turn of a new session does.

At full size, seed 1. *Before* is a build with LTO here.

| `turns` | before: `tail_ms` | `miss_ratio` | failed turns | after: `tail_ms` | `miss_ratio` | failed turns |
|---|---|---|---|---|---|---|
| load 1, 12 s | 31, 26 | 0 | 0 | 36, 24 | 0 | 0 |
| load 8, 10 s | 4,050, 90, 126 | 0.008, 0, 0 | 0 | 86, 79, 101 | 0 | 0 |
| load 9, 10 s | 30,400 | 0.013 | 417 | 2,500 | 0 | 0 |
| load 10, 10 s | 30,000 | 0.014 | 66 | 3,400 | 0 | 0 |
| load 12, 6 s | 30,500 | 0.011 | 443 | 3,600 | 0.0001 | 0 |

No call of the later runs ended in `Full`. Elsewhere `tail_ms` went, before and after: `turns-capped` 413 and 421 to 419 and 422, the first 30 s of `failover` 292 to 273, 12 s of `coding` 34 to 11, which is noise, and
`conversation` at load 12 stayed at 121.

## Room that was counted and not there

The independent check overfilled one of five hosts, with blocks of 32 B to 3 MiB, and restarted them in turn. The others had room, so no block should have been missed. Our benchmarks each have one size of block, and had never shown this.

| misses in three minutes, one seed | with restarts | a minute without any fault |
|---|---|---|
| b06c456 | 728 | 334 |
| free bytes in holes under the largest recent block do not count as room; reads wait in the line (941b481) | 104 | 15 |
| in a fragmented arena, spares are evicted until the room is really there; forks and resolves by key wait too (5d3f6d4) | 51 | 11 |
| a call keeps its own copy while room is made for it (c191a3f) | 0 | 2 |

- **Every eviction came with more bytes free than were asked for**, mostly a fifth of the arena. A block needs one hole, but relief and the line counted bytes, and so never woke.
- **Subtracting the small holes was not enough.** Spares still counted in full, and evicting them mostly made more small holes. Nothing short of evicting them says how much room they give. With equal blocks no hole is too small, so none of this happens.
- **That fix had a bug of its own.** Counting now evicted, and could evict the very spare that a read had just listed. The read then missed everything, and the next one was whole.
- **Reads took their memory unasked**, and evicted only copies to make spares. A read that has waited lists the session again, since the first blocks of a changed copy may be a list that never was.
- Our first test of small holes passed without the fix. Its blocks were all alike, so they were stored once and made no holes.

That was not clean yet: besides those 2, four minutes of the same with blocks of one size had 6 reports. [Waiting for room](waiting-for-room.md) says what it took.

## What is left

- **Capacity is set by the processors**, and on these short runs it lay between loads 8 and 9 both before and after. Near it, the tail is the fastest sessions' turns queuing behind one another.
- [Later work](shedding.md) took this up. Overload that lasts still ends in loss: on an idle machine, 30 s at load 6 failed 117 turns and missed 0.7%. A new session is held back for only 5 s, and once the backlog has filled the cluster nobody waits. The lock of point 3 can then form again.
