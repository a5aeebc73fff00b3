# Evicting blocks that were put

`conversation` is five times larger than memory, and each request lands on a random one of 16 hosts. One perfect cluster-wide LRU hits 0.335. The rule also has
to resist scans, which that trace does not have, and to leave no suffix without its prefix.

## On real processes

`hit_ratio`, from one to three runs on a machine that others were using; the lowest on *skewed* met the busiest.
*Sticky* sends each conversation to one host, by its second key. *Skewed* sends everything to hosts 0 to 3.

| rule | `conversation` | sticky | skewed | a set that is read, after a scan |
|---|---|---|---|---|
| LRU, duplicates first (a45608e, replaced in 3acaa01) | 0.3307 | 0.3311 | 0.178 | lost (by reasoning) |
| segmented LRU, duplicates first, offers to peers | 0.3319 | 0.3246 | 0.261 to 0.297 | kept, up to half of memory |

The segmented rule was kept. It is level with LRU on the trace, 2% behind with a sticky router, and survives a scan of any length.

Offering only copies to peers pays when load is uneven, and it is not free: on *skewed* the nodes sent 60 to 84 GB in place of 8 GB, the offered blocks
at background priority. On the even trace they sent 20.9 GB in place of 20.5 GB.

## In a model

A short script replayed the same trace over 16 lists of 2,048 blocks. It gave 0.3307 for LRU, as the real nodes did, so it was used to sift rules. Where there are two figures,
the second is for the third pass over the trace with fresh keys, which shows whether dead blocks pile up.

| rule | random hosts | sticky |
|---|---|---|
| LRU, duplicates treated like any block | 0.3169 | |
| LRU, the earlier holder's copy goes first | 0.3307 | 0.3310, 0.3304 |
| two segments, the protected one 20% / 50% / 80% of memory | 0.3318 / 0.3198 / 0.3003 | |
| two segments, 75% | 0.3038, 0.2454 | 0.3017, 0.2432 |
| two segments sized by ghosts, as in ARC, three settings | 0.3078 to 0.3251 | |
| three upper segments of 20%, no ageing | 0.3313, 0.3265 | 0.3183, 0.2873 |
| 15% read once and 50% read again, aged by insertions | 0.3333, 0.3325 | 0.3240, 0.3117 |
| **the same, aged by first reads** | 0.3335, 0.3329 | 0.3244, 0.3124 |

Dropping duplicates first is worth more than any choice of rule. A large protected segment loses: in a chat, a block that was read once is not much likelier
to be read again than a new one, and a finished conversation stays protected. Ageing by first reads costs nothing over ageing by insertions, and a scan does not advance it.

## What went wrong

- A block first climbed one segment for each read. A working set larger than the lower segment then pushed itself out of it on every pass, and never
  climbed: of 40 blocks read three times, 15 survived a scan. The model had the same flaw, and the trace did not show it. A block now remembers that it was read.
- It remembered that only for as long as it stayed protected, so a working set of over half of memory seemed new on every pass: of 90 blocks read nine times
  in room for 100, 15 survived a scan. The case was first dropped from the test. A read is now remembered for twice as long, and 65 survive.
  `conversation` gave 0.3322 before and after (one run each); *sticky* and *skewed* were not run again.
- The later holder was always the keeper. That is right when all hosts are full, but a full host then kept a duplicate that an empty one had as well. The earlier holder now
  keeps it if it has room. Only that one decides, because if both copies counted as spares both would go within milliseconds.
- A full host stayed with one peer for as long as it accepted, so the peer could drop its idle blocks while other hosts had memory free. The test of
  offers failed once, and this is the likely cause. It now moves on when the peer has no more free.

The order within a chain comes from the calls: a `put` or `resolve` ranks its keys from the last to the first. Blocks of one chain that are put by separate calls and never read
go in the order of those calls, so the head goes first.

## With chains

With chains, `conversation` had a tail 12 to 16% above that of 771ca8f. A second model, of chunks, chains and classes, came within 0.001 of the real hit ratio, and showed two causes.
6.5% of memory held duplicates, mostly because a branch on another host left what it inherited as an only copy on both. And the store had gone back to plain LRU.

| in the model, seed 1 | `hit_ratio` | blocks missed by the worst 1% | duplicates |
|---|---|---|---|
| as it was | 0.3262 | 68.4 | 6.5% |
| chunks of one block | 0.3307 | 64.9 | 4.0% |
| a chain is extended until four fifths of it are dead | 0.3292 | 66.8 | 2.4% |
| **the former home lets go of what a branch inherits** | 0.3283 | 67.0 | 3.1% |
| **and what was read is kept about a fifth longer** | 0.3306 | 63.2 | 3.7% |
| those two with a sticky router, and without the second | 0.3297, 0.3283 | 65.5, 68.9 | 0.6% |

Smaller chunks would multiply the directory. Longer chains would have the conversations on one prompt take their chain from each other.
The former home's copy stays an only copy, but counts as unused. As a spare it could have been evicted while other hosts had room, just as the branch migrated and no hint led to it yet.

| on real processes, seeds 1 to 3, on eight quiet cores | `tail_ms` | `hit_ratio` |
|---|---|---|
| as it was | 142, 145, 150 | 0.3253, 0.3244, 0.3225 |
| inherited chunks go first | 139, 140, 147 | 0.3274, 0.3275, 0.3253 |
| and unread ones age a third faster | 132, 138, 136 | 0.3296, 0.3276, 0.3281 |

771ca8f had 127, 124 and 134 on another machine, and was not run again. The tail is nearly all the charge for misses, which no machine changes.
