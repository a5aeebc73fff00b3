# Serving more

`workday` had its knee between 1.25 and 1.5 times its load, where active sessions outgrow memory. Twice the load made twelve times the reads.

*The model* is the throwaway one of [routing by cost](routing-by-cost.md), as a mean of three seeds. *The simulator* ran the real nodes in virtual time, where processors cost nothing,
on the first 70 s of seed 1 at a quarter of the size.

## Idle sessions, packed

| in the model, tail in ms | as it was | with 1.3 times the memory |
|---|---|---|
| the trace's router | 380 | 327 |
| the same at load 1.5 | 2,555 | 672 |
| the picker | 192 | 141 |
| the picker at load 2, with twice the drives | 1,795 | 308 |

| option | |
|---|---|
| Pack at every append | Each turn of every workload would pay for unpacking |
| Pack instead of evicting, always | Memory that is full of finished sessions gains nothing, and pays all the same |
| **Pack as much as was lately read back** | Built. It needs no setting, and a node whose sessions fit packs nothing |
| Keep the packed bytes on the heap | They would be outside `memory` |
| Unpack for a peer, and pack again for the link | Needless: they are kept in the stream's own form |
| Pack chains and only copies too | A chain is found by its resident keys. An only copy that had rotted would be found out late |

The plan was that most code would treat a packed chunk as one that is only on the drives. But `Cached::is_resident` took it for resident while `get` gave nothing,
and so [searches by keys missed packed sessions](bugs/packed-session-missed-by-keys.md).

**Two wrong guesses.** A story in which a host goes round 19 sessions with room for 16 gained nothing at all.

- We first blamed holes: 44 KiB of packed bytes in the hole of a 64 KiB block leave 20 that nothing fits. What is less than a block is now reserved in powers of two. That alone changed nothing.
- Packing began only when a 32nd of memory was left. A fetch takes more than that at once, so eviction made its room, and took the chunks that had just been packed, as the idlest.
  Packing now begins at a quarter, and the host holds all 19.

## Heads last

A long session costs its turn the link's time for all that was evicted. Keeping its head trades one slow turn for several quick ones.

| in the model, with the picker | tail, ms | blocks read back, millions |
|---|---|---|
| least recently used | 192 | 1.54 |
| all but the last 3,000 blocks age a quarter as fast | 165 | 1.67 |
| all but the last 2,000 | 150 | 1.80 |
| the same, a sixteenth as fast | 140 | 2.60 |

A twelfth of memory is 2,400 blocks there. With the trace's router the gain is small, 380 to 366, since moves make that tail.
A head is spared only at the cost of what the drives have too, and never of an only copy.

## Shedding

A node foresaw a miss from the rate of its last second of fetching. One small fetch behind busy drives makes that rate tiny, and the next long session was then missed whole and at once.

| load 1.5 in the simulator | tail, ms | of that, in the resolve | missed | read, GiB |
|---|---|---|---|---|
| as it was | 5,251 | 469 | 1.35% | 21.7 |
| without that foresight | 4,372 | 973 | 0.93% | 21.5 |
| with it, packing and heads last | 1,841 | 567 | 0.24% | 14.9 |

So the measured rate is gone, and only a link's cap sheds ahead of time. The price is that a hopeless fetch now waits for its limit before it misses.

## Reserving late

Nothing had to change. A transfer reserves for its own chunks as it starts, a read from the drives once its fragments have come, and a turn that waits for its ticket pins nothing.
What held memory for long was fetches that shared a link equally, and links now serve the oldest long fetch first.

## On real nodes: the goal is missed

The goal was 500 ms and under 0.1% missed, at load 1.5, and at load 2 with the picker and twice the drives. These are single runs of seed 1 on machines of 32 cores with one virtual drive.
None is clean. *Shared* means that another cluster ran beside it, and *starved* that the machine's host withheld 1,400 to 1,900 s of processor time.

| | size | conditions | `tail_ms` | `p50_ms` | missed | read, GiB | nodes' cores |
|---|---|---|---|---|---|---|---|
| load 1.5 | full | shared | 12,020 | 214 | 20% | 112 | 14.4 |
| load 1.5 | a quarter | shared, starved | 14,450 | 828 | 17% | 20.6 | 6.5 |
| the same without packing and heads last | a quarter | beside that one | 13,220 | 652 | 18% | 23.6 | 6.3 |
| load 2, the picker | a half | shared | 10,930 | 253 | 18% | 98 | 16.1 |
| load 2, the picker | a quarter | starved | 6,983 | 203 | 3.1% | 60 | 14.7 |

So the simulator's gain has not been seen on real nodes. In the last run, 94% of the turns that missed did so within 0.9 s, which is before any limit had passed.
Those blocks may never have been written, because the drives were behind, or the drives may have evicted them. That is the next thing to trace.

**Packing has a price at load 1.** Side by side on seed 2, also starved, packing and heads last took the median from 3.1 to 6.3 ms and the nodes' cores from 2.2 to 2.6, and saved 8% of the reads.
The tails were 1,835 ms without and 5,650 with, both far from the usual.

## Packing made the median

These are single runs of the first 50 s of seed 1 at a quarter of the size, each alone on a quiet machine of 32 cores. The phases are those of the turns around the median.

| read-back fades over | `tail_ms` | `p50_ms` | open, resolve, append | nodes' cores | read, GiB |
|---|---|---|---|---|---|
| 20 s | 385 | 5.7 | 1.7, 2.3, 1.5 | 3.07 | 2.6 |
| nothing is packed | 390 | 2.5 | 0.9, 0.35, 1.0 | 2.43 | 3.5 |

At load 1 packing gains the tail nothing, since two thirds of the slowest turns are moves of about 4,500 blocks, which wait for the link.
By our estimate, sessions that return from long pauses have a host read back its whole memory in about 20 s. The rule took that for thrashing, and packed active sessions between their turns.

| option | |
|---|---|
| Pack only what the read-back has beyond one memory | Built and dropped. The host that goes round 19 sessions no longer came to hold them in two rounds |
| **Let the read-back fade over 5 s** | Chosen. That should allow a quarter of memory to be packed at load 1, and still most of it at load 1.5 |

With 5 s the same trace read 3.1 GiB and missed nothing. That was a development build on a busy machine, so **its median and its effect at load 1.5 are not measured**.

Load 1.5, alone on the quiet machine and with 20 s, had a tail of 4,870 ms and missed 0.71%. So the 12 to 14 s above owe much to the shared drive, though this trace was shorter.
Nearly half of that tail is recomputing. The three slowest turns that missed lost their whole sessions within 4 ms. Whether those were unwritten, evicted from the drives or shed is not traced.
They were [unwritten, as it turned out](writes-beside-reads.md). That entry also has today's rule for packing.
