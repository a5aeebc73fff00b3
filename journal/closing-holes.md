# Closing holes: moving the blocks that nobody reads

## The problem

At 2f733d7, 5 of 22 rolling restarts of [an overfilled cluster](earlier-checks.md#an-overfilled-host) evicted idle sessions, with over a tenth of the memory free. Runs with one block size lost nothing.
A nearly full host had [62 of its 512 MiB in holes](waiting-for-room.md#what-was-left-the-holes) under its largest block. Blocks never moved, because engines hold addresses. But they hold them only while they hold a pin.

## Which blocks to move, and where

A throwaway model of the allocator was churned with that load's sizes until 59 MiB were stranded. Each rule then visited the movable blocks in no order of address, as a node can without a map of its arena.
MiB stranded / MiB copied, in means of four seeds:

| rule | all movable: one pass | four | 30% held: one pass | four |
|---|---|---|---|---|
| slide into the hole before it | 56 / 233 | 54 / 1,039 | 57 / 143 | 54 / 325 |
| free it and place it again | 24 / 207 | 7 / 590 | 30 / 134 | 18 / 257 |
| **move it only to a hole smaller than the one that it leaves** | 24 / 68 | 11 / 117 | 29 / 59 | 21 / 89 |
| that, and slide if it lies between two holes | 24 / 84 | 12 / 141 | 29 / 71 | 22 / 101 |

The third copies a third as much as the second for nearly the same gain. It ends by itself, since each move raises the sum of the holes' squares, and its copies never overlap.
Sliding in the order of addresses would close everything between two pins, but needs that map and copies most of the arena. It was not built.

## Knowing that nobody reads

Counting readers apart from keepers would add an atomic to every run of every resolve. Instead `Run::repack` takes `&mut self` and does nothing unless that is the only clone, under the lock through which the store gives out new ones.
Views, transfers and the scrubber all hold clones, so a holder that we forget makes a block immovable and never wrong. A turn pays nothing.

The first version (8101556) therefore left alone whatever forks share. Now the sweep notes where it has seen each run, and once that accounts for all holders, the copies let go of it for the moment of the move. Put blocks are not moved; they were 1% here.

## What the first versions got wrong

| | how we knew | now |
|---|---|---|
| A sweep that left as much stranded was taken for futile | An independent reader: holes of 0.5 MiB grow to 1.5 in one pass, and blocks of 2 MiB evicted on a half empty host | It goes on while blocks move |
| The verdict that no other node has room stood for 250 ms, though it was reached when the need was small | A loss while two hosts offered 25 and 31 MiB | A failing reservation has them asked afresh, and an heir may be left with less, the nearer the giver is to evicting |
| A wait ended after 0.5 s, or after 1 s without a finished move | Losses on links of 400 MB/s, where a move queued behind a drain's for up to 0.8 s | Unless the node overflows, a reservation waits up to 5 s while a session is leaving. The others are asked again every 100 ms |
| Each survey waited 50 ms for a sweep under way | By reading: a drain would have managed 160 sessions a second | Only a sweep's first 50 ms are waited for |
| **It made a cache that is always full six times slower** (6ec32a7) | below | A node that has lately lost a sixteenth of its memory does none of this |

Where nobody frees sessions, a node evicts all day, and nothing that it loses is missed. Three hosts of 1 GiB, six writers with blocks of 32 B to 3 MiB, 20 s, from a throwaway script; alternately, on a busy machine:

| | slowest 1% of turns, ms | memory in use |
|---|---|---|
| 1771e66, never moving | 3.6, 3.2, 3.1 | 94.6% |
| 6ec32a7, sweeping whenever it gains | 16.7, 23.1, 20.8 | 97.9% |
| 1771e66 again | 4.1, 4.0, 6.0 | 94.7% |
| **9abd96e**, not once it overflows | 3.7, 3.8, 5.4 | 95.5% |

So such a cache gives up 3% of its memory for its tail. Where evicted sessions do come back, that is a loss: one fragmented, overflowing run of the recorder evicted 3,660 runs of blocks before this rule, and another seed 7,237 after it.

## What it costs at the brink

`turns --shrink 4 --load 2`, 15 s, with less memory, alternately, on a busy machine. Its blocks have one size, so this is the cost of the longer waits alone. `tail_ms`:

| | 1771e66 | heirs filled to the last for any call that waits | only to prevent an eviction (**kept**) |
|---|---|---|---|
| 68%, seed 2: it just fits | 111, 97; then 87, 76, 148 | 195, 69, 198 | 92, 83, 75 |
| 68%, seed 3: 0.7% is missed | 274, 330; then 314 | 321, 486 | 415 |
| 55%, seeds 1 and 2: 5 to 11% | 810, 651 | 801, 669 | not run |

A filled heir keeps its own opens waiting, which the second column shows. The middle row may be a real cost of a quarter or so, for no fewer misses; there are too few runs to say.
One more run of 1771e66 is left out, since two of its nodes were sent SIGTERM from outside.

## What it gains

The same load on hosts of 448 MiB, where sessions take up to nine tenths of four, counted in runs of blocks evicted in 70 s. The machine was busy and the load is a closed loop, so these show little more than that some are still lost at that fill:

| | five seeds |
|---|---|
| 2f733d7 | 52, 99, 45, 51, 72 |
| 8101556 | 268, 100 (two seeds) |
| cd75f7d, shared runs too | 0, 0, 48, 93, 32 |
| 2ef622d, smaller margins for heirs | 68, 16, 0, 17, 12 |

The runs that count are [those of the check](earlier-checks.md#an-overfilled-host). A sweep of 512 MiB takes up to 40 ms, in slices of 1 ms on the control thread. A block of 64 MiB is copied in one piece, and so holds that thread for about 10 ms, by reckoning.

## A flaky test that was right

`the_idlest_session_leaves_before_the_others_growth_would_evict_it` failed once, and then 10 times in about 70 on six crowded cores. We suspected the sweeps, but its blocks have one size. It polls `home`, which passed the session's turnstile and
so made the idlest session look in use; the policy moved the next one instead. A router would have had the same effect. `home` now leaves the local copy alone, and the unchanged test passed 144 of 144.
