# Estuary on separate machines, at the round's end

## The question

Since [the second fleet](a-second-fleet.md) came [the sparse index](sparse-index.md), [back-off from dead hosts](backing-off-from-the-dead.md), [merging](merging.md) and a cheaper walk in eviction. None has run at full size.

With 1,152 hosts and defaults: how far is the tail from two bare round trips in three runs, with sessions and by keys? Do turns still fail when an eighth of the racks die, and why? Does a planned stop cost a miss?
Which messages, dials and waits should be cut next? Does a record of clients' calls under faults keep the promises at this size?

The job fills one machine, so only separate ones can tell. The smallest cluster that compares with the earlier runs is theirs: 128 machines of 4 cores with nine nodes each, and three of 2 cores for etcd.
It was borrowed once, for 243 core-hours.

**No turn failed and no block was wrong in ten runs, and the record kept the promises. The calm tail is 4.5 to 7.4 times the limit, where the goal is twice.
When racks die, bystanders take 11 and 45 times their calm tail. A planned stop misses 0.007% of the blocks, where the goal is none.**

## The runs

All are a release build of 7672f9b3 in 16 units, with drives, `real_block_bytes` of 2 MiB, no certificates and a set-up of 30 s. `bench/fleet.py` repeats them.
Calm runs are the first 45 s of seeds 1, 2 and 3, or about 304,000 turns. Each fault is **one run** of seed 1, and hits the nodes of 16 racks after 10 s. Kills ran for 55 s, and the stop, of which the router is told, for 65.
Every node's metrics were read every 5 s. In the runs of seed 1, `perf` sampled two machines for 10 s, and with faults eight more nodes.

The limit is the slowest 1% of datagrams that go the way of a commit, just before the nodes start. Their median is 5 ms.

| ms | limit | the same beside the turns | median | p99 | slowest 1% | goal | second fleet |
|---|---|---|---|---|---|---|---|
| sessions | 24; 22; 20 | 95; 97; 49 | 10.6; 10.1; 10.2 | 66; 69; 52 | **162; 166; 94** | 47; 45; 39 | 410; 989 |
| by keys | 26; 21; 21 | 41; 59; 53 | 10.5; 9.9; 10.0 | 72; 71; 74 | **115; 132; 131** | 51; 42; 43 | 1,053 |

No calm turn failed, fell back, was shed or missed a block. The goal for misses is 0.01%, and the second fleet had up to 0.007%.

**Do not credit the code with that gain.** These virtual machines were quieter: bare trips beside the turns had a tail of 41 to 97 ms, against 207 to 541. The tail is 1.7 to 2.8 times those, as it was about twice.
The median machine lost 1% of its cores to other tenants, and the worst of each calm run 35 to 63%. Counts can be compared.

| | median, ms | slowest 1% | of bystanders | their goal | failed | fell back; shed | missed |
|---|---|---|---|---|---|---|---|
| racks die, sessions | 19 | 3,757 | **1,730** | 324 | **0** of 373,909 | 7,831; 0 | 0.37% |
| the second fleet | 29 | 8,894 | 4,377 | | 380 | | 0.37% |
| racks die, by keys | 23 | 6,897 | **5,232** | 231 | **0** of 373,906 | 0; 522 | 0.63% |
| racks stop, sessions | 14 | 2,605 | **1,776** | 324 | **0** of 443,854 | 637; 0 | **0.007%** |
| 98f251a8 without detours, in a shorter run | 10 | 1,217 | | | 0 | | 0.004% |

In each, 12 to 15 turns that were under way on the faulty hosts are not counted. With sessions, 29 frees failed after the kill. The longest turns took 28 and 30 s, so the margin to a failed turn is thin.

## Phases, in ms

These are of seed 1. Turns arrive at a fixed rate, so half, 90% and last spread each host's own slowest 1%.

| | | wait | queue | open | resolve | check | append | retry | recompute |
|---|---|---|---|---|---|---|---|---|---|
| sessions | median | 10.6 | 0.2 | 4.8 | 0.5 | 0.4 | 4.7 | 0 | 0 |
| | slowest 1% | 162 | 7 | 75 | 28 | 1 | 52 | 0 | 0 |
| | half; 90%; last | 80; 238; 1,545 | | 29; 141; 418 | 19; 55; 1,251 | | 15; 96; 446 | | |
| by keys | median | 10.5 | 0.2 | 0 | 2.7 | 0.5 | 7.0 | 0 | 0 |
| | slowest 1% | 115 | 3 | 0 | 71 | 1 | 41 | 0 | 0 |
| | half; 90%; last | 87; 157; 615 | | | 57; 119; 469 | | 18; 74; 205 | | |
| racks die, sessions | median | 19.2 | 0.6 | 8.3 | 1.7 | 0.5 | 8.1 | 0 | 0 |
| | slowest 1% | 3,757 | 444 | 604 | 496 | 1 | 536 | 2 | 1,674 |
| | half; 90%; last | 1,846; 5,301; 20,664 | | 349; 767; 2,468 | 149; 502; 9,580 | | 134; 504; 7,229 | | 770; 4,347; 11,945 |
| racks die, by keys | median | 22.8 | 0.7 | 0 | 6.7 | 0.8 | 14.7 | 0 | 0 |
| | slowest 1% | 6,897 | 143 | 0 | 2,915 | 6 | 1,281 | 36 | 2,517 |
| | half; 90%; last | 3,105; 7,228; 22,675 | | | 575; 1,479; 13,196 | | 254; 731; 9,044 | | 1,892; 6,178; 13,657 |
| racks stop | median | 14.2 | 0.4 | 6.3 | 1.0 | 0.4 | 6.2 | 0 | 0 |
| | slowest 1% | 2,605 | 718 | 841 | 396 | 4 | 612 | 1 | 33 |
| | half; 90%; last | 407; 900; 18,240 | | 210; 475; 2,451 | 23; 143; 8,641 | | 84; 276; 5,516 | | 0; 0; 3,853 |

## Hosts' time, and whom the slowest waited for

These are means of the hosts up to the 90%, with the last host in brackets. Processors are the machine's. Links and drives have no cap, and their time was not measured.

| | processors busy | stolen | node's cores: control; payload | control waits for a core | the slowest 1% waited in the node, ms |
|---|---|---|---|---|---|
| sessions | 20% | 4% (39%) | 0.024; 0.005 | 0.5% (11%) | owners 112, sources 20, its own node 5 |
| by keys | 22% | 3% (35%) | 0.026; 0.005 | 0.5% (6%) | owners 35, peers 25, sources 24 |
| racks die, sessions | 42% | 5% (4%) | 0.055 (0.36); 0.033 | 11% (15%) | owners 706, its own node 207, sources 123, drives 92, memory 60 |
| racks die, by keys | 44% | 5% (37%) | 0.059 (0.14); 0.031 | 12% (55%) | peers 535, owners 330, its own node 318, the engine's queue 154, sources 140, memory 126 |
| racks stop | 37% | 3% (3%) | 0.052 (0.29); 0.022 | 7% (22%) | owners 536, its own node 283, the engine's queue 164, sources 106 |

| ten starts | now | second fleet | goal |
|---|---|---|---|
| ready after the last launch, s: half; 90%; last | 8.0 to 9.5; 8.6 to 10.0; 8.9 to 10.4 | 7.7 to 10.7; 8.2 to 11.3; 8.7 to 11.6 | |
| etcd's messages with the set-up, in millions | 0.88 to 1.05. Two, by keys, are over | 0.82 to 1.22 | 1 |

In the timed part etcd sent 0.03 to 0.14 million when calm, 1.4 and 1.5 when racks died, and 1.9 when they stopped.

## Upkeep

| a turn's messages, with their answers | sessions | by keys | racks die, sessions | by keys | racks stop |
|---|---|---|---|---|---|
| **all** | **24.0** | **25.6** | **56** | **59** | **46** |
| the second fleet | 28 | 29 | 109 | | |
| requests to owners; replication | 4.6; 6.7 | 3.0; 4.8 | 5.8; 9.2 | 5.1; 7.0 | 4.9; 7.7 |
| keys | 0.8 | 6.4 | 1.5 | 8.3 | 1.0 |
| the drives' marks; small writes | 3.2; 2.7 | 3.1; 2.4 | 5.9; 2.5 | 4.8; 2.1 | 3.8; 2.5 |
| their `Locate`; pings and the rest | 1.5; 2.1 | 1.3; 2.2 | 18.2; 3.8 | 15.5; 3.3 | 18.5; 3.0 |
| searches for helpers, which were 25 | 0 | 0 | 2.9 | 5.3 | 1.0 |
| dials a second | 2,157 | 1,983 | 12,770 | 14,620 | 7,811 |
| the second fleet | 3,586 | 2,306 | 17,700 | | |
| the nodes' processor time a turn, ms | 5.0 | 5.3 | 16.5 | 16.1 | 13.1 |

**Calm dials are no churn.** The median node's descriptors grow by 4.4 a second, from 329 to 528, and the dials give a mean node 3.7 new ends. So they are pairs that meet for the first time. No run was long enough to see that end.

**The back-off works at this size.** Searches for helpers are 120,000 messages a second in the first 5 s after a kill, with 43,000 dials a second. In no later 5 s are they among the seven commonest kinds.

## Why the last are last

- **Calm, they are on a starved machine or wait for an owner.** One machine's own turns are 20 to 75% of the tail. Without the turns of the two worst it is 116, 71 and 71 ms, and 102, 76 and 92 by keys.
  In seed 1 an owner on such a machine made 34 ms of the 162. Machines are four fifths idle, and in a calm profile no function of ours has 2% of the samples. Fewer messages will hardly shorten this tail.
- **Sixteen hosts get ten shares each,** since the workload sends a lost host's turn to the next live one. Their turns are 39% of the tail after a kill, 20% by keys and 59% after a stop. They have 79% of the stop's misses.
- **Eviction's walk still takes over half of the busiest such nodes.** The cheaper walk skips only what cannot be evicted. For each entry that can, `Residency::unreachable_bytes` ranks all queues again, for each waiter at each poll, although it only needs a sum.
  That is from the profiles of two of those nodes with sessions, and two by keys. A sum in any order was written afterwards, and these runs do not have it.
- **Bystanders pay for the repair.** From 10 to 25 s after a kill the nodes use 145 to 188 cores, where calm ones use 34. The drives read up to 5 GB a second and 115 GB in all, and the median turn rises from 21 ms to 70.
  After a stop the same begins 30 s later, and 84% of that run's misses come from then on. Until then, four fifths of its slow turns were on one starved machine.
  A third of the control thread's own code is then ordered lookups, which we take for the answers to `Locate`. The profile has no callers.
- **By keys, a starved machine gives way under the repair.** It lost 35% of its cores, and its turns are 43% of the tail.
- **Recomputing is over a third of the tail after a kill.** With sessions, 97% of the missed blocks are of sessions that had been on a dead host. Why the drives did not give them was not traced.

**What stands in the way:** turns that are sent to a slow or overrun host, an open and an append that each take two round trips, and a repair that paces itself by its own packs and not by the turns' delay.

**Not done.** An answer to `Locate` looks each fragment up twice. The second look is 1% of a machine's busy time in a repair, so it was left.

## The record

In a tenth run, each machine also ran six of the outside checker's clients for 65 s, beside the whole load with sessions. [A patch](record-on-a-fleet.patch) has the rig.
They race for sessions and keys with the other machines' clients, with handles, turns, forks, moves, frees and puts. About half of the sessions were used from several machines.

| from, s | to | fault |
|---|---|---|
| 4 | 7 | 72 nodes are paused |
| 12 | 17 | eight other machines are cut off, also from etcd |
| 25 | 40 | 144 nodes are killed, and then start again on their drives. All are ready at 53 s |

**The checker's judge found no violation in 165,664 calls.** It checked the bytes of 67,216 answers and the origin of 532,258 blocks, and put every one of 3,291 sessions' calls in order.
Times were put on one machine's clock, to within 1.4 ms, and no call was widened for that. With 20 reads spoiled, it reported 20.

- Eight shards lost two members, and began again without their sessions, as [documented](../docs/semantics.md#failures). The replay counted 307,176 blocks that were no longer listed.
  The judge excuses a loss from the restart until all are ready, for any session. Without that excuse it reports 16 sessions and 7 stale answers, all after the restart. They were not matched to those shards.
- Misses were not judged, since the load fills memory. Nor were weights, tenants, ranks, erasure or the loss of power. A stall of any node excuses a slow call or a fallback anywhere, and there were 829, so those rules prove little.
- The replay beside it failed no turn of 443,862. Its tail was 3,942 ms, it missed 0.19%, and 597 turns could not store their blocks.

## Once more, at 167a1bc2

After those runs came the unranked sum of evictable memory, [four cuts of upkeep](cost-of-upkeep.md) and the fence of every new chain. One of the cuts acts only with more than 16 owners.
Does the fleet still fail no turn and miss nothing when calm? Do the messages fall as computed? Does the sum shorten the tail when racks die? The same cluster answers that in three runs.

It was borrowed for about 80 core-hours, and had other machines. Each row is one run of seed 1, with 7672f9b3's figure in brackets. **No turn failed, and no block was wrong.**

| | limit, ms | the same beside the turns | median | slowest 1% | of bystanders | missed | messages a turn | the nodes' ms a turn |
|---|---|---|---|---|---|---|---|---|
| sessions | 16 | 44 (95) | 8.8 (10.6) | **82** (162) | | 0 | 20.2 (24.0) | 4.5 (5.0) |
| by keys | 33 | 45 (41) | 8.5 (10.5) | **123** (115) | | 0 | 22.5 (25.6) | 5.0 (5.3) |
| racks die, sessions | 23 | 167 | 12.5 (19.2) | **2,915** (3,757) | 1,458 (1,730) | 0.36% (0.37) | 52 (56) | 14.8 (16.5) |

| the slowest 1%, ms | queue | open | resolve | check | append | recompute |
|---|---|---|---|---|---|---|
| sessions | 5 | 30 | 25 | 1 | 22 | 0 |
| by keys | 4 | 0 | 76 | 2 | 41 | 0 |
| racks die | 201 | 445 | 318 | 4 | 316 | 1,631 |

The messages fell as computed: marks from 3.2 to 1.1 a turn, and the drives' pings from 2.1 to 1.4. The three starts took 0.80 to 0.96 million of etcd's messages.
**Every goal for a tail is still missed,** the calm ones by 2.6 and 1.9 times. One run on other machines cannot show that the sum has shortened a tail. Over half of that tail is now the charge for missed blocks, which did not change.
