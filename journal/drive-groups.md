# Recorded groups and one reconciler

## The problem

No record said where a stripe lay. Each holder worked that out from its own pings, and a fragment could be on any stand-in, so a miss asked every member.
Repair, drains and narrowing were three algorithms, and nine kinds of news started a round. News that was lost [left a chunk without parity](bugs/repair-may-miss-a-chunk.md).

## The design

- **Record.** etcd has `stripe → {data, holders, previous}`, and its revision is the epoch. Holder *i* keeps fragment *i*.
- **Planner.** Each node with drives founds one group: itself and the next hosts, with racks taking turns. The group's first live node writes it by compare-and-swap.
- **Previous holders** speak for themselves. A node with fragments of a group that does not name it adds itself, and removes itself when it has none.
  That one rule covers late writes, returning hosts and what format 9 stored. A stripe without a record means the first 24 hosts, which include that format's 16.
- **Reconciler.** `Target::step` copies, makes or erases one chunk's fragments. A fragment in its place is never erased within an epoch, and a survey counts only nodes that know the asker's epoch.
  So the guards by which two holders kept from relying on each other are gone.
- **When.** A pong carries a checksum for each stripe. A pass is due when a group's epoch, lives or checksums differ from those of the last pass.
- **Slow drives.** A pong also says the longest that three of four writes in a row have taken in the last 30 s. Writers do without one holder that needs 200 ms and eight times as long as all the others.
  With 0.4 s added to one drive of six, 160 appends of 1 MiB took 2.9 s in all and none was missed. That is one run, on a busy machine and with the first form of the measure.
- **Repair against eviction.** A holder remembers the age of what it evicted last, and evicts for a repair only if that is more recent. This replaces the flag that said which news had started a round.

## Options

| option | why not |
|---|---|
| One planner on the policy coordinator | It needs every host's health in one place. A group's own holders already ping each other |
| Any fragment on any holder, by a matching | It moves less when a layout's order changes. But two holders with different surveys find different matchings, which needed the guards |
| Disjoint groups | By counting, 6+2 on 50 hosts has 1,050 fatal triples of 19,600 on a ring, and about 350 when disjoint. But a join then has no place, and one host would take a whole repair. Not built |
| Groups that never take in a joiner | Its drives would serve one group while its neighbours' serve nine |
| A drain doubles fragments up, as before | It needs less room: four hosts could be 70% full, and now 62%, by arithmetic. But it left no parity |
| Writes wait for a new record when a holder is away | etcd may be down. The writer cuts narrower instead, and the reconciler widens later |

## Wrong guesses

- **Pinging the whole horizon.** An idle host sent 3,248 messages at 18 hosts and 3,669 at 36, which a story refused. The planner now stops at the first hosts that suffice.
- **An isolated planner is harmless.** One that still reached etcd put itself back among the holders, and the others took it out: about 120 writes in 40 s on five hosts. A node that hears under half of the holders now seats only hosts that it hears.
- **Pacing passes by how long the last one took.** One slow drive made a pass take seconds, and the next waited minutes with a fragment missing. The pause now follows the number of fragments.
- **A chunk follows the one before it.** Then every fork of a busy prompt wrote to that prompt's group. A fork or a branch now begins in its own host's.
- **The quickest of the last three writes shows a slow drive.** One quick write then cleared it, and a story with random delays failed at its 25th seed.
- **Drives that have just evicted look as if they had room**, if they are small. A writer stayed on its full group, and lost 2 of 32 fragments.

## What was given up

- Stand-ins. That [cost data on small drives](bugs/small-holder-evicts-beside-room.md) and [without etcd](bugs/no-replacement-without-etcd.md), which has been mended since.
- A group widens again when a host returns, which rewrites its chunks a second time.
- Two sides of a partition that both reach etcd, and both have enough hosts, take turns at a record every few seconds. That costs copies and no data.

## Measured

`losses` with sessions, seed 9127, on a machine of 32 cores. It is **one run of each**, and the second waited 93 s for its processors, against 0.7 s.

| code | `tail_ms` | `miss_ratio` | `node_us_per_turn` | `messages_per_turn` | `overhead_bytes_per_block` |
|---|---|---|---|---|---|
| before, 3+1 | 4,239 | 0.0074 | 28,010 | 88 | 1,392 |
| groups, 6+2 | 1,912 | 0.0022 | 53,867 | 325 | 2,395 |

No turn failed, and no block was wrong. Neither the remaining misses nor the added cost has been traced. Twice the fragments explains at most twice the messages.
Suspects for the rest are that every holder surveys every record in a pass, and that `Passes` repeats an unfinished pass soon. The runs below compare the widths.

### A working day

Old is 8c60e2a9, the released nodes, and new is 380d758f. They were built as in [the baseline](estuary-baseline.md), and took turns on a quiet machine of 32 cores in the table's order.
Each trace is `bench/generate.py workday --seed N` with its whole set-up, **cut to the first 60 of its 120 s** to save time. Compare only within the table.
3+1 was set by `TENSORKEEL_CACHE_STRIPE`, which the nodes inherit. The last column is how long the virtual cores waited for the host's, with both new runs of a seed counted together.

| seed | code | `tail_ms` | of it, resolve and append | `p50_ms` | `node_us_per_turn` | `messages_per_turn` | `overhead_bytes_per_block` | waited, s |
|---|---|---|---|---|---|---|---|---|
| 7301 | old | 571 | 269, 301 | 1.40 | 22,720 | 23.9 | 2,723 | 0.4 |
| 7301 | new, 6+2 | 465 | 343, 120 | 1.87 | 34,677 | 72.1 | 3,079 | 2.5 |
| 7301 | new, 3+1 | 458 | 319, 138 | 1.70 | 25,430 | 34.5 | 2,172 | |
| 7302 | old | 798 | 280, 494 | 1.59 | 28,386 | 25.2 | 3,453 | 0.5 |
| 7302 | new, 3+1 | 566 | 489, 68 | 1.88 | 31,894 | 37.9 | 2,662 | 2.5 |
| 7302 | new, 6+2 | 649 | 437, 203 | 1.95 | 41,755 | 74.0 | 4,053 | |
| 7303 | old | 518 | 369, 148 | 1.44 | 23,181 | 24.3 | 3,169 | 0.4 |
| 7303 | new, 6+2 | 494 | 396, 96 | 1.90 | 36,310 | 64.5 | 2,943 | 11.7 |
| 7303 | new, 3+1 | 542 | 366, 174 | 1.85 | 27,378 | 33.8 | 2,127 | |

The floors were 398, 453 and 415 ms. No run had a miss, a failed turn or a wrong block. None used `--verify all`.

- **The tail has not grown.** With 6+2 it was 5% to 19% shorter than the old code's on each seed, but the ranges overlap, so no gain is established. Neither width was better on every seed.
- **Everything else costs more.** With 6+2 the median is 22% to 33% longer, the nodes' time 47% to 57% higher, and there are 2.7 to 3.0 times the messages.
- **Width is most of the added time and messages, and little of the median.** With 3+1 those figures are 18% to 28%, 12% to 18%, and 1.4 to 1.5 times.
  That remainder belongs to all changes between the two commits, and not to groups alone.

### Width under losses

The whole of `losses`, seed 7304, at 380d758f: **one run of each**, in this order. No turn failed, no block was wrong, and there were no incidents.

| width | `tail_ms` | `p50_ms` | `miss_ratio` | `node_us_per_turn` | `messages_per_turn` | `disk_read_bytes` | `fallback_turns` | `unsaved_turns` | waited, s |
|---|---|---|---|---|---|---|---|---|---|
| 6+2 | 2,982 | 2.02 | 0.0042 | 56,949 | 311 | 39.2 GB | 179 | 53 | 47.7 |
| 3+1 | 5,510 | 1.59 | 0.0107 | 28,276 | 56 | 27.1 GB | 215 | 39 | 6.1 |

So the added cost comes with the width: twice the nodes' time and 5.5 times the messages, for twice the fragments. Why it grows faster than the fragments is not known.
6+2 still misses, although only two hosts are wiped at once. Whether the unsaved turns explain those misses was not traced.
[`archive` has regressed](estuary-baseline.md#archive-again), and has not been run with 3+1.
Most of the messages have since been [traced to the reconciler](reconciling-what-changed.md), and not to the width.
