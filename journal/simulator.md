# The simulator and the model check

## The problem

The promises are about coincidences that real processes meet once in millions of operations, and then cannot repeat. So `crates/sim` runs the
production `Directory` and `Copies` in virtual time, where a seed fixes everything. What it found is in `bugs-found-by-simulation.md`.
The node's own code runs in [a second simulator](whole-node-simulator.md), which has replaced the drives that are described here.

    cargo run --release -p tensorkeel-sim -- campaign     # 100,000 seeds; about 45 minutes of one core
    cargo run --release -p tensorkeel-sim -- campaign --memory   # residency on real arenas
    cargo run --release -p tensorkeel-sim -- replay SEED
    cargo run --release -p tensorkeel-sim -- explore      # every model; about 4 minutes and a few GB
    cargo run --release -p tensorkeel-sim -- leases

**What is real and what is not.** The state machines are real. etcd is a model: calls time out and land late, watches lag and are compacted, and it goes
down. The node's tasks are replaced by a small driver, which carries out the steps that `protocol::sessions`, `chains` and `disk` decide. A drain is a mark on
a member and orders to random heirs; its last step, dropping a copy that the heir could not get whole, is left out. So are the index of keys,
anchors, the delay of a settlement, planned spares, weights and policies.
In a stop of the whole cluster a file of checkpoints is a value that is there or not, and nodes do not ask each other who stays.

## One set of decisions for the node and the simulator

At first the simulator had its own version of what a node asks next, written to the same rules. Reading the two side by side showed how far they had drifted:

| | the node | the simulator then |
|---|---|---|
| a move | copies in rounds, asks a rival whether it lives and aborts it if not, only copies if the session is to stay | one round, gave way to any rival, always moved |
| an append | waits out a freeze and aborts a slow move; turns an overlap that agrees into a truncate | neither |
| a question about a copy | ends lifetimes; detects an overlapping request by comparing clock readings | no lifetimes; a flag |
| calls about one session | go on while another fetches | one at a time, fetch included |

Two ways to join them were weighed, and only the second was built. Running the node's own `async` code in virtual time would cover the most, but a suspended task can
be neither cloned nor hashed, which the model check needs. So each decision became a small value in `protocol` (`Appending`, `Moving`, `Inquiry`, `Claims`) that is shown a
reply and names the next step, and both sides drive it. An overlap is now detected by the stamp of the last reply, because clocks stand still in the models.

The real logic for sessions broke no promise. That for put blocks, simulated for the first time, had the seventh bug.

## The checkers

| checker | requires |
|---|---|
| `RightBytes` (promise 2) | every handle, also a superseded one, gives a prefix of what its engine was told |
| `Fenced` (3) | no owner ever exposes more entries than its successor's cut has |
| `Moved` (4) | the target has every block when it acknowledges |
| `StillServing` (5) | no call times out in a run where only etcd fails |
| `Freed` | nothing that begins after a free lists that incarnation |
| `Linearizable` | a search finds an order of each session's requests that a separate, sequential reference explains; so each ran at most once and none was lost |
| `Generation` | a shard starts afresh only if its owner and a backup, if it has any, are really dead |
| `Kept` | some node holds each listed block as more than a spare, unless a holder died |
| `FirstWins` | of the puts that begin at one key, no two are told of different winners while both can be had, and no loser's chunk is listed |
| `Reachable` | an acknowledged put's first key leads to a chain that lists its chunk, and a node keeps that as more than a spare |
| `OnDisk` | no sweep erases a fragment that a session which referred to it still lists; what the drives have enough of is read back |
| `Pinned`, `OnlyCopies`, `Accounted` | see [Residency](#residency) |
| `Progress`, `NoLeak` | after healing, groups are whole and identical, calls succeed, and freeing everything leaves no copy, entry, link, fragment or staged replica |

`Fenced` deliberately does not check that a quorum is sealed. That would flag every broken variant at once, and show nothing about whether its harm would be seen.
The order is searched for and not read from the replies' log positions, because those come from the code under test.
The plain search did not end on a few seeds in 100,000, which hung two campaigns. It now tries the replies' order first, and skips a state that it has reached with fewer unanswered requests spent.

## Reaching the interleavings

Random timing seldom hits "after one backup and before the other", so *traps* wait for a step and strike there. `campaign` prints a count for each
of 47 traps and 60 other coincidences, and the test of 400 seeds and 200 of residency fails if any is zero.

| the design's list | here | left to tests on real processes |
|---|---|---|
| 1. a paused owner | traps at each step of a write, with a running and a frozen clock | |
| 2. old tokens, a racing seal | `OldTokenWriteAfterIssue`, `SealRacesWrite` | |
| 3. successors | `RivalCuts`, traps at each step of a handover, `SwapLandsLate`, `StageAfterSeal` | |
| 4. restarts, partitions | `CrashBeforeSeal`, `CrashAfterSeal`, `WholeGroupCutOff`, `OneWayPartition` | |
| 5. etcd | `StoreDown`, `CrashWhileStoreDown`, `StopStore` at each step, `CompactedWatch` | how etcd fails (kill, pause, leader); a member with an old or empty disk |
| 6, 7. slots, corruption, pins | | all |
| 8. frees | `FreeOvertakesFetch`, `MissedFree`, `FreeAfterReopen`, `AppendAfterReopen`, `DuplicateAfterTruncate` | |
| 9. a lost reply | `RetryAcrossFailover`, `RetryAcrossMove`, `RetryAcrossSplit` | |
| 10. moves | source, target and owner killed at each step, `TwoMovesAtOnce`, `LateReleaseAfterReturn`, `FreeDuringMove`, `EvictionDuringMove` | a full target |
| 11, 12. shared prefixes, fan-out, saves | for keys that were put: see [Chains](#chains) | the rest; fan-out has its own simulated fleet in `protocol` |

## Chains

In four seeds of thirteen, nine calls in ten are by key. There are two to ten keys, so puts meet. A put names the right predecessor, a wrong one or none, and brings new
bytes or the same as last time. Chunks are evicted one by one, chains are read, moved and drained, and faults aim at the chains' shards. A trap stops a put between its link and its append.

"For as long as its chunk can be had" needs a meaning that the code under test does not supply. A put is excused once a host that answered for its chunk has evicted it,
died or been silent for half a second, or once any shard has begun again empty. Only what happens after the put has begun counts. An excuse for the chunk as such would be simpler,
and would hide the tenth bug, in which the same bytes are put again.

The end of a run evicts every chunk and has all nodes ask about their copies. At first that came after the sessions' frees, where it hid a free that was never announced.
The test that turns off `AnnounceFree` noticed, and chains are now cleared first.

## Residency

It runs apart from the directory, on up to five arenas of 1 MiB. Joining the two would have made every seed pay for real memory, and an arena cannot be cloned for the model check.
A run mixes up to four sizes of block from 65 B to 64 KiB, with views, forks, replicas, pinned sessions and writes to disk. Surveys go unanswered, and moves fail or hang.

The allocator and the payloads write a log, so the checkers see each eviction and whom it was for. They keep their own list of what refers to each chunk.

| checker | requires |
|---|---|
| `Pinned` | nothing that is being read is evicted or compacted; nothing of a pinned session is evicted or migrated |
| `OnlyCopies` | an only copy goes only for an engine that still waits, and then enough bytes are free for it |
| | none goes while a small session has been idle for a second, and a peer has had a tenth available for a second and has answered |
| `Progress` | no reservation waits beyond its bound or sleeps while it would fit; no session moves three times between two calls; without calls, all comes to rest |
| `Accounted`, `NoLeak` | the arena, the spares and the metrics agree with the checkers' list, and all is free in the end |

The second row of `OnlyCopies` was too eager at first, and was narrowed four times to what the documents mean by "idle" and "would have taken".
A peer with a move that hangs is not willing. A session is not idle within a second of its last view, or of the time when it was among the busier half.
The question is asked at a reservation's first loss, since its own evictions change which sessions are the busiest. And a chunk counts for the session that used it last, as in residency.

Two weaknesses remain, and the checkers allow both.
Pinned blocks can split every hole, so that only copies are evicted for a reservation that still fails. That met 7 calls in 10,000, with blocks of up to a sixteenth of the arena (`PinsSplitEveryHole`).
And a parent whose every chunk was last used by a fork that has since been freed is evicted instead of migrated, until it is used again.

## Disks

In three seeds of seventeen each node has a drive, and a driver for `References`, `WriteQueue`, `Search`, `ReadPlan`, `Siblings` and `to_rebuild`. Power loss undoes any of the latest writes,
erasures and notes. A node comes back with an empty, an old or another node's drive, fragments rot, and some drives hold only six. Copies are read back while the other calls go on.
By chance alone a free met a rebuild about once in 400 seeds, so a trap now sends one.

Left out are the handover of fragments in a drain, the budget for writes, fragments that read well and are wrong, and more than one stripe. No checker requires that a chunk is written or rebuilt, since neither is promised; three stories do.
It found one bug, the twentieth, which was in the directory.

## Campaigns with chains, residency and disks

Each ran on new seeds, after the fixes for the one before. Faults are those of the directory's runs.

| `campaign` | simulated | failed |
|---|---|---|
| `--from 2000000 --seeds 10000` | 130 hours, 358,900 faults | 2: the twentieth bug, and a checker's mistake |
| `--from 3000000 --seeds 30000` | 391 hours, 1,093,282 faults | none |
| `--from 4000000 --seeds 8000` | 103 hours, 282,710 faults | none |
| `--memory --from 1000000 --seeds 30000` | 18 million calls | 1: the driver's mistake |
| `--memory --from 2000000 --seeds 40000` | 24 million calls | 4: three by two bugs, and a checker's mistake |
| `--memory --from 4000000 --seeds 15000` | 9 million calls | **1, not mended** |

That one is 4008479, at f79e558. A node that overflowed evicted without waiting, a quarter of a second after a large eviction, while a small session could have moved.
The likely cause is that this eviction had just made the session small, and the last survey still counted as fresh. That was confirmed and [mended later](shedding.md#the-evictions-of-a-snug-host).

## Proof that the checks can fail

`protocol::Safeguard` names 42 rules, and `sim::Flaw` four mistakes of a driver or transport. A test turns off each, and requires that the right checker
reports it; all but four are found by ordinary random seeds. The switches come with a feature that only a dev-dependency enables, which a test checks with `cargo tree`.

Two of the design's broken variants look different here. *Acknowledging a move at its commit* is what this design does, and is safe because the process that holds
the bytes is the one that commits; what breaks it is an append during the freeze, or a target that unpins. *A restarted replica that answers* cannot be
written in the directory, which never sees a message for another incarnation, so the simulated network plays it.

The first mix of faults was too gentle for mistakes that need two handovers in quick succession. A rewinding duplicate of a cut took 1,701 seeds to find, and staging by
epoch was not reported in 5,000, though we were also waiting for the wrong checker: it makes replicas diverge and does not breach the fence. A fifth of the seeds are now storms of
adoptions with short pauses and partitions, and the two were then found by seeds 15 and 319. A restarted backup that accepts writes took 487 seeds, and has a story instead.

## The model check

It is a depth-first search over the same hosts and checkers, with three nodes, one shard and one session. Hosts are interned and each one's reaction to each input is computed
once, which is why it is our own search and not `stateright`'s (reasoned; that was not tried). Owners send to both backups at once, of which hedging is a special case. Clocks stand still, so there are no retries on a timer, and only safety is checked.

Letting every message overtake every other gave 2.3 million states for one takeover and one append, and seven of the nine models did not end in 25 s. Links are now in order, as
TCP's are, with a budget of *mishaps*: a duplicate, or a packet that overtakes (which includes loss). A second backup's late confirmation is dropped. Any link may be arbitrarily slow.
A host has one question of its own open about the session, where random runs allow two: with two, the largest model ran out of 15 GB. The first guess, that the stamp which
each copy now keeps had multiplied the states, was wrong: replacing it with a count left most of the figures as they were.

| model | mishaps | states |
|---|---|---|
| a takeover and an append | 2 | 405,306 |
| a split, an append and a truncate | 1 | 28,875 |
| a move, an append and a free (no backups) | 1 | 96,931 |
| a move there and back (no backups) | 1 | 166,609 |
| a put that extends a chain against one that begins another (no backups) | 0 | 716 |
| two puts that extend one chain at one key (no backups) | 0 | 5,930 |
| an eviction, a put of the same bytes and a put of others (no backups) | 0 | 42,117 |
| two moves, an append and a free (no backups) | 0 | 1,150,182 |
| two rival successors and an append | 0 | 78,908 |
| a takeover, an append, a free and the owner's crash | 0 | 520,161 |
| a takeover, a move and a free | 0 | 3,749,434 |
| a takeover, a move, an append and a free | 0 | 66,857,246 |

None breaks a promise. Three puts at once did not end in 20 s. No model resolves through an old handle, so none could have found the fifth bug.

## The term of the lease

Five idle nodes, 100 trials a cell, in virtual time with a store that takes 6 ms a call. Each cell is the share of stalls of one node that cost a needless takeover.

| term | 50 ms | 100 ms | 200 ms | 300 ms | 500 ms | 1 s | 2 s | failover after a kill | after a silent death |
|---|---|---|---|---|---|---|---|---|---|
| 100 ms | 0 | 18% | 100% | 100% | 100% | 100% | 100% | 19 ms | 121 ms |
| 200 ms | 0 | 0 | 27% | 100% | 100% | 100% | 100% | 19 ms | 226 ms |
| **300 ms** | 0 | 0 | 0 | 32% | 100% | 100% | 100% | 19 ms | 329 ms |
| 500 ms | 0 | 0 | 0 | 0 | 34% | 100% | 100% | 19 ms | 534 ms |
| 1 s | 0 | 0 | 0 | 0 | 0 | 34% | 100% | 19 ms | 1 s |
| 2 s | 0 | 0 | 0 | 0 | 0 | 0 | 36% | 19 ms | 2 s |

A stall of all nodes at once cost no takeover in any cell, because each notices its own pause. A killed process does not wait for the term at all. So the term matters only for a single node that
goes silent, where it is both the longest stall that is forgiven and the outage. A needless takeover costs a handover of about 20 ms and no data, so a short term is the better mistake, and 300 ms stays.
