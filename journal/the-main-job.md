# The main job, and where its time goes

## The problem

`workday` had a tail of 330 ms, but at a 128th of the size, with one rank, free processors, and the client's check of hits turned off.
`agents` scales the cores with the bytes and keeps the defaults. At 98f251a8 an independent tester (a model) measured 46 s for it, and half of its turns failed.
Nothing said whom a slow turn had waited for.

**The goal for `agents` is 1.5 s with nothing failed or missed. The runs here missed it by far: 10 to 34 s with sessions, and 25 to 39 s by keys.**
[Long sessions on two cores](two-cores.md) has the causes, and the later runs.

## The runs

Each is **one run of seed 1** on a quiet machine of 32 cores, built with the profile `ci`, which has no LTO. None had a wrong block. The rows of 98f251a8 are the tester's, with other seeds.
The limit is `floor_ms`: the slowest 1% by the wire time of blocks that their hosts never held, unpacked. `bench/breakdown.py` repeats all of this.

| build | has |
|---|---|
| A, 672d8cd2 | The first breakdown. A rank checks only what it loads, but all parts of that |
| B, 52b078b8 | A rank checks only its own part, and nobody what the node just has |
| C, d7d87e21 | Large chunks, and eviction in slices |
| D | C with named requests and the new detours, merged from their branches. It lacks the plain puts that came later |

| workload | build | `tail_ms` | limit | `p50_ms` | failed | missed blocks | messages a turn | the nodes' ms a turn |
|---|---|---|---|---|---|---|---|---|
| `agents`, 1,930 turns | 98f251a8 | 46,000 | 420 | 30,000 | 48% | | | |
| | A | 52,817 | 435 | 30,000 | 918 | 283,814 | 72 | 141 |
| | B | 32,059 | 424 | 993 | 43 | 136,617 | 87 | 198 |
| | C | 24,076 | 427 | 533 | 0 | 83,750 | 78 | 194 |
| | D | **18,606** | 424 | 410 | 0 | 48,934 | 76 | 186 |
| with `--spare-copies=never` | B | 4,461 | 424 | 190 | 0 | 1,563 | 32 | 128 |
| | C | **4,437** | 424 | 173 | 0 | 5,860 | 32 | 120 |
| by keys | B | 44,034 | 311 | 1,228 | 0 | 543,727 | 96 | 246 |
| | D | **16,828** | 272 | 593 | 0 | 221,423 | 80 | 202 |
| `workday`, 14,154 turns | 98f251a8, by keys, hits unchecked | 327 to 331 | 385 | 3.5 | 0 | | 62 | |
| | A | 392 | 426 | 6.1 | 0 | 0 | 42 | 40 |
| | C | **391** | 426 | 6.4 | 0 | 0 | 42 | 42 |
| `estuary`, 1,038,753 turns | 98f251a8, hits unchecked | 34,000 | | 473 | 29,812 | | 68 | |
| | A | 42,050 | no cap | 30,000 | 396,193 | 4,760,559 | 52 | 4.6 |
| | D | **35,582** | no cap | 7,257 | 137,486 | 2,006,716 | 27 | 3.7 |

## Phases, in ms

Turns arrive at a fixed rate, so all hosts end together. Half, 90% and last therefore spread each host's own slowest 1%.

| | | wait | queue | open | resolve | check | append | retry | recompute |
|---|---|---|---|---|---|---|---|---|---|
| `agents`, A | median | 30,000 | 30,000 | | | | | | |
| | slowest 1% | 52,817 | 29,012 | 86 | 2,996 | 1,321 | 3,819 | 0 | 15,583 |
| | half | 51,693 | 28,865 | 43 | 1,949 | 1,479 | 2,601 | 0 | 14,311 |
| | 90% and last | 67,026 | 29,761 | 156 | 4,531 | 10,044 | 6,319 | 0 | 30,374 |
| `agents`, D | median | 412 | 50 | 10 | 17 | 307 | 27 | 0 | 0 |
| | slowest 1% | 18,606 | 16,237 | 33 | 1,059 | 176 | 139 | 325 | 636 |
| | half | 17,432 | 15,159 | 5 | 662 | 131 | 8 | 0 | 0 |
| | 90% and last | 21,326 | 18,963 | 108 | 3,016 | 410 | 901 | 1,006 | 3,249 |
| by keys, D | median | 598 | 4 | 0 | 160 | 237 | 183 | 0 | 14 |
| | slowest 1% | 16,828 | 19 | 0 | 8,311 | 376 | 4,368 | 0 | 3,754 |
| | half | 11,073 | 3 | 0 | 5,839 | 414 | 1,447 | 0 | 2,328 |
| | 90% and last | 20,877 | 127 | 0 | 12,934 | 920 | 8,462 | 0 | 6,912 |
| no standbys, C | median | 174 | 18 | 8 | 10 | 122 | 16 | 0 | 0 |
| | slowest 1% | 4,437 | 2,066 | 15 | 1,404 | 260 | 76 | 0 | 617 |
| | half | 3,785 | 2,757 | 5 | 617 | 317 | 14 | 0 | 0 |
| | 90% and last | 12,250 | 3,364 | 10 | 4,005 | 457 | 514 | 0 | 7,730 |
| `workday`, A | median | 6.1 | 0.2 | 1.2 | 0.5 | 2.6 | 1.7 | 0 | 0 |
| | slowest 1% | 392 | 0.2 | 1.7 | 359 | 21 | 10 | 0 | 0 |
| | half; 90%; last | 369; 470; 489 | | | 345; 403; 462 | 21; 24; 25 | 2; 33; 103 | | |
| `workday`, C | median | 6.4 | 0.2 | 1.2 | 0.6 | 2.7 | 1.8 | 0 | 0 |
| | slowest 1% | 391 | 0.2 | 1.6 | 377 | 11 | 2.1 | 0 | 0 |
| | half; 90%; last | 369; 469; 484 | | | 358; 455; 471 | 10; 12; 12 | 2; 3; 3 | | |
| `estuary`, A | median | 30,000 | 30,000 | | | | | | |
| | slowest 1% | 42,050 | 28,676 | 3,899 | 4,592 | 4 | 4,779 | 0 | 100 |
| | half; 90%; last | 41,634; 43,869; 46,461 | | | | | | | |
| `estuary`, D | median | 7,258 | 2,234 | 1,540 | 1,824 | 2 | 1,659 | 0 | 0 |
| | slowest 1% | 35,582 | 29,287 | 1,821 | 2,226 | 3 | 2,156 | 0 | 89 |
| | half; 90%; last | 35,377; 36,419; 38,061 | | | | | | | |

## Hosts' time, and whom the slowest waited for

These are means of the hosts up to the 90%. A host of `agents` has two cores, and the others share the machine's.

| | processors busy | node's cores: control; payload | control waits for a core | sending; on disk | the slowest 1% waited in the node, ms |
|---|---|---|---|---|---|
| `agents`, A | 87% | 0.09; 0.27 | 53% | 3% | counted once for each rank, so left out |
| `agents`, D | 67% | 0.10; 0.52 | 26% | 7% | admission 672, sources 665, processor 53, memory 25, owners 24 |
| by keys, D | 73% | 0.16; 0.56 | 40% | 7% | admission 6,886, sources 4,343, processor 215, memory 150, peers 119, owners 113 |
| no standbys, C | 58% | 0.08; 0.39 | 18% | 7% | sources 1,014, admission 522, processor 29, owners 15 |
| `workday`, A | 18% | 0.06; 0.23 | 4% | 19%; 25% | sources 268, drives 109, admission 2 |
| `workday`, C | 19% | 0.06; 0.25 | 4% | 19%; 25% | sources 266, drives 118, admission 1 |
| `estuary`, A | 95% | 0.020; 0.003 | 26% | no cap | owners 71 |
| `estuary`, D | 89% | 0.017; 0.003 | 11% | no cap | owners 7, with records of only 47% |

## Why the last are last

- **`agents` waits behind its own sessions.** 87% of the tail is the queue behind earlier turns, which take 1.7 s each where a session has one every 0.75 s. The slowest have twice the median's context.
- **Standby copies seemed to cost a factor of five to seven,** in both pairs. They are capped at 200 MB/s, yet add 60% to the nodes' time, more than double the messages, and come with 14 to 87 times the misses.
  Why is not traced. Waits for memory rise with them, in C from about none to 0.4 s, so evicting them is a lead.
- **Without them the cores are short in bursts.** The engine and the kernel take 0.7 of a host's two cores, and the node 0.5. A median turn is 70% the ranks' check.
  Eight ranks then share the cores with two lanes of a fetch and with the control thread, which waits for a core 18% of the time. Payloads cost about 0.47 s/GB at both ends together.
- **By keys, admission is 41% of the tail.** Those turns lacked only 505 of 6,405 blocks on their hosts, and waited behind others' fetches.
- **`workday`** is the link: long sessions come back from peers and drives. It beats its limit by packing.
- **`estuary` fills this machine, and its figure is partly the replayer's.** A call takes about 2 s while its node records milliseconds, so it waits outside the nodes.
  The replayer's 16 threads now also make every key and check every block, which probably explains the rise of the median since 98f251a8. Only separate machines can score it.

What then seemed to stand in the way: standby copies on busy hosts, admission of turns that lack little, and the cost of a check.
No mend was tried. A profile of `agents-small` on a busy machine showed iterators that `ci` does not inline, so repeat this with `release` before trusting the costs of a byte.

## At a37786c4

These have plain puts, and [a release build in 16 units](release-in-16-units.patch). Each is one run on the quiet machine, with defaults. None had a wrong block.

| workload | seed | `tail_ms` | limit | `p50_ms` | failed of about 1,930 | missed blocks | messages a turn | the nodes' ms a turn |
|---|---|---|---|---|---|---|---|---|
| `agents` | 1 | 31,590 | 424 | 308 | 37 | 113,464 | 95 | 170 |
| | 2 | 9,628 | 409 | 171 | 0 | 13,323 | 66 | 137 |
| | 3 | 34,456 | 420 | 455 | 62 | 82,032 | 86 | 152 |
| by keys | 1 | 39,124 | 268 | 1,191 | 0 | 689,653 | 139 | 237 |
| | 2 | 25,301 | 243 | 854 | 0 | 245,695 | 90 | 206 |
| | 3 | 25,869 | 248 | 534 | 0 | 251,380 | 76 | 176 |

`harbor --hosts 50` by keys with disks, in two runs, had tails of 8.3 and 9.1 ms, 18 messages and 1.9 to 2.1 ms of the nodes a turn, and no miss. At 98f251a8 it had 19 ms, 50 messages and 3.0 ms.

| the median runs, in ms | | wait | queue | open | resolve | check | append | retry | recompute |
|---|---|---|---|---|---|---|---|---|---|
| `agents`, seed 1 | median | 309 | 22 | 10 | 18 | 216 | 41 | 0 | 0 |
| | slowest 1% | 31,589 | 24,081 | 8 | 1,161 | 104 | 785 | 3,162 | 2,285 |
| | half | 30,045 | 28,948 | 2 | 292 | 86 | 12 | 0 | 50 |
| | 90% and last | 35,890 | 29,978 | 32 | 4,082 | 619 | 5,361 | 17,253 | 9,188 |
| by keys, seed 3 | median | 534 | 4 | 0 | 116 | 343 | 60 | 0 | 9 |
| | slowest 1% | 25,868 | 38 | 0 | 10,043 | 710 | 8,573 | 0 | 6,502 |
| | half | 12,313 | 2 | 0 | 7,074 | 477 | 1,351 | 0 | 2,752 |
| | 90% and last | 31,334 | 4 | 0 | 16,254 | 1,035 | 8,099 | 0 | 6,528 |

| | processors busy | node's cores: control; payload | control waits for a core | sending | the slowest 1% waited in the node, ms |
|---|---|---|---|---|---|
| `agents`, seed 1 | 49% | 0.08; 0.41 | 16% | 6% | memory 3,254, sources 920, admission 605, processor 104, owners 10 |
| by keys, seed 3 | 68% | 0.12; 0.50 | 35% | 6% | admission 11,583, sources 6,234, peers 172, processor 150, owners 143 |

**The job is unstable, so one run shows little.** These are all seed 1, built alike from 18e5c3f7, which is a few commits earlier.

| | `tail_ms` | failed | missed blocks |
|---|---|---|---|
| defaults | 3,493 | 0 | 0 |
| `--spare-rate=20MB` | 30,039 | 10 | 43,344 |
| `--spare-copies=never` | 4,356 | 0 | 2,059 |
| that, and `--packing=never` | 7,250 | 0 | 18,143 |
| by keys, `--spare-copies=never` | 21,136 | 0 | 189,793 |

So blaming standby copies was a wrong guess, or at least no full one: the best run had them. Whether the commits in between explain 3.5 s against 31.6 was not tested.
The tail goes with the misses. In the bad runs with sessions the hosts are half idle, and the slowest turns wait for memory. By keys they wait for admission, although their hosts have held nearly all of their blocks.

**What stands in the way** is then the rules for memory, and not the cost of a byte: a session is up to half of a host's memory here, and those rules were tuned on far smaller ones.
That is inferred. Nobody has traced the first miss of a run, and that is the next step. Even the run without a miss took 3.5 s.

**The build.** With one unit, `cargo build --release -p tensorkeel` had not ended after 18 minutes on 32 cores. With 16 it takes 180 to 200 s.
That patch is not applied, since what it costs a turn is unmeasured, and [an earlier trial](cost-of-a-turn.md) gave one unit with LTO 14% of the nodes' time.

## Separate machines, at 98f251a8

The tester ran `estuary` on 128 virtual machines of 4 cores, which lost 0.5 to 0.9 cores each to other tenants. Each row is one run, with hits unchecked. The limit is two round trips, measured beside it.

| ms | limit | median | p99 | slowest 1% | a machine's own: half; 90%; last | failed of 304,217 |
|---|---|---|---|---|---|---|
| sessions, defaults | 17 | 30 | 30,000 | 30,283 | 30,206; 30,723; 31,212 | 36,076 |
| without detours | 6 | 11 | 237 | 488 | 389; 585; 1,384 | 0 |
| by keys, defaults | 44 | 1,111 | 17,251 | 23,469 | 22,495; 26,571; 30,197 | 746 |
| without detours | 6 | 69 | 789 | 1,400 | 1,150; 1,659; 3,471 | 0 |

| a mean machine's cores | control threads | other threads | tunnel and kernel | replayer | lost to other tenants | disk busy |
|---|---|---|---|---|---|---|
| sessions, defaults | 0.65 | 0.10 | 0.97 | 0.11 | 0.78 | 7% |
| without detours | 0.26 | 0.05 | 0.51 | 0.11 | 0.74 | 5% |
| by keys, without detours | 0.38 | 0.04 | 0.73 | 0.11 | 0.65 | 4% |

With defaults, detours around slow machines made 83,000 to 152,000 new connections a second. Without them, the last turns waited for a shard's owner on a slow machine: four machines made half of that tail.

## How waits are recorded

| question | chosen | instead of |
|---|---|---|
| How does a wait find its call? | A task-local, and a guard of one line | An argument through every layer |
| How does a turn find its calls? | The engine's number in each call, which a later `explain` or a span can use too | Matching by time and session, which fails by keys |
| Which calls are kept? | The latest 128 in each of seven classes of length | One ring, in which quick calls push out the slow |
| How is the control thread's lag measured? | At the directory's timer | A timer of its own, which would wake idle nodes |

A call costs one allocation, two readings of the clock and two for each wait, and no message. That should be far under 1% of a turn, but **it was not measured.**

The first breakdown added up the waits of all eight ranks, and so showed 15 s of sources in a resolve of 2.3 s. A request's calls now count only where they do not overlap.
