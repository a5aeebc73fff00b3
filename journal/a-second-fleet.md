# Estuary on separate machines, with detours mended

## The question

At 98f251a8, 1,152 hosts on 128 machines [collapsed without any fault](the-main-job.md#separate-machines-at-98f251a8). The [mends](slow-machines.md) had run only in simulation, and on one machine, which the job fills.

With defaults, drives and chunks of a real host's count: does the fleet stay up beside slow machines, how far is its tail from two bare round trips, what do the slowest turns wait for,
what does upkeep cost at this size, and what happens when an eighth of the racks die?

The smallest cluster that answers it is that of the earlier run, with which it must compare: 128 machines of 4 cores with nine nodes each, and three of 2 cores for etcd.
It was borrowed twice, for 143 core-hours in all: first for calm runs, whose findings guided the mends, and then for those mends and the dying racks.

**The fleet no longer collapses, and no calm turn fails. The goal for the tail is missed by 8 to 15 times. When racks die, 380 turns fail, and bystanders take four times their calm tail or more.**

## The runs

`bench/fleet.py` repeats them. Each is **one run** of seed 1, with `real_block_bytes` of 2 MiB and without certificates, after a set-up of 30 s. Calm runs are the trace's first 45 s, or 304,217 turns.
In the last, the nodes of 16 racks are killed after 10 of 55 s. No run had a wrong block.

A is a release build of 79ff7620 in 16 units. B is b0b959e5 without LTO, which adds [seats by commit times](seats-by-commit-times.md), turns that go on without their shards, and [the mends below](#upkeep) but for the last.
**A and B ran on different machines, and B by keys was not run.** All are virtual. About six of them lost 40 to 60% of their cores to other tenants, and packets pass through a tunnel that needs those cores.

The limit is the slowest 1% of datagrams that go the way of a commit, between random machines, just before the nodes start. Their median is 5.5 ms. The goal is twice the limit.

| ms | limit | the same beside the turns | median | p99 | slowest 1% | of bystanders | failed | missed | messages a turn | dials a second |
|---|---|---|---|---|---|---|---|---|---|---|
| sessions, A | 27 | 207 | 13.0 | 193 | **410** | | 0 | 0 | 28 | 3,496 |
| by keys, A | 36 | 541 | 12.4 | 232 | **1,053** | | 0 | 0.007% | 29 | 2,306 |
| sessions, B | 33 | 507 | 12.4 | 177 | **989** | | 0 | 0.0002% | 28 | 3,586 |
| racks die, B | 27 | 653 | 28.6 | 2,275 | **8,894** | 4,377 | 380 | 0.37% | 109 | 17,700 |

So the calm tail is twice that of the bare trips beside it. Those are 8 to 15 times slower than on the idle fleet, and the layer's own traffic is one cause. They are not independent of it.

## Phases, in ms

Turns arrive at a fixed rate, so all hosts end together. Half, 90% and last therefore spread each host's own slowest 1%.

| | | wait | queue | open | resolve | check | append | retry | recompute |
|---|---|---|---|---|---|---|---|---|---|
| sessions, A | median | 13.0 | 0.3 | 5.6 | 1.1 | 0.6 | 5.5 | 0 | 0 |
| | slowest 1% | 410 | 25 | 205 | 43 | 3 | 134 | 0 | 0 |
| | half; 90%; last | 246; 596; 2,414 | | 122; 378; 1,412 | 1; 65; 1,422 | | 77; 202; 1,385 | | |
| by keys, A | median | 12.4 | 0.3 | 0 | 3.3 | 0.7 | 8.1 | 0 | 0 |
| | slowest 1% | 1,053 | 53 | 0 | 713 | 4 | 252 | 0 | 31 |
| | half; 90%; last | 429; 1,611; 9,751 | | | 209; 1,452; 5,761 | | 52; 521; 3,686 | | |
| sessions, B | median | 12.4 | 0.3 | 5.4 | 0.9 | 0.4 | 5.4 | 0 | 0 |
| | slowest 1% | 989 | 261 | 312 | 152 | 4 | 259 | 0 | 1 |
| | half; 90%; last | 139; 395; 11,289 | | 58; 235; 1,006 | 38; 113; 5,064 | | 12; 83; 2,469 | | |
| racks die, B | median | 28.6 | 1.1 | 11.9 | 3.1 | 0.7 | 11.7 | 0 | 0 |
| | slowest 1% | 8,894 | 2,974 | 812 | 995 | 3 | 862 | 1,663 | 1,584 |
| | half; 90%; last | 2,398; 6,576; 32,283 | | 323; 683; 14,370 | 426; 1,186; 10,024 | | 152; 567; 7,829 | | 683; 4,065; 11,751 |

## Hosts' time, and whom the slowest waited for

These are means of the hosts up to the 90%, with the last host in brackets. Processors are the machine's. Links and drives have no cap, and their time was not measured.

| | processors busy | stolen | node's cores: control; payload | control waits for a core | the slowest 1% waited in the node, ms |
|---|---|---|---|---|---|
| sessions, A | 22% | 10% (40%) | 0.027; 0.006 | 1.4% (13%) | owners 311, sources 23 |
| by keys, A | 22% | 8% (56%) | 0.030; 0.005 | 1.2% (20%) | peers 459, owners 216, sources 17 |
| sessions, B | 25% | 5% (63%) | 0.034; 0.008 | 1.2% (43%) | owners 357, sources 60, its own node 57, drives 13 |
| racks die, B | 48% | 6% (7%) | 0.073 (0.67); 0.033 | 15% (27%) | owners 501, its own node 427, sources 325, the engine's queue 290, memory 183, drives 147 |

| start | ready after the last launch, s: half; 90%; last | etcd's messages, with the set-up | in the timed part |
|---|---|---|---|
| A, twice | 8.2; 8.8; 9.1, and 7.7; 8.2; 8.7 | 0.82 and 0.91 million | 0.13 million |
| B, twice | 8.9; 9.5; 9.8, and 10.7; 11.3; 11.6 | 1.22 and 1.13 million | 0.16 million, and 1.69 when racks die |

The goal for a start is a million. It was 3 to 7. B issued 1,565 tokens in its calm run where A issued 956, so seats that move during the set-up may be the difference.

## Why the last are last

- **A waited for owners on slow machines.** One owner was 61 ms of the 410. Marks came 10 to 40 s late, each was lifted after 12 to 18 s, and seats then went to the next host of the same machine.
- **In B no owner is over 10 ms of the tail,** and the median host's own tail has fallen from 246 ms to 139. But 80% of the tail is turns whose own host is on one machine, which lost 63% of its cores.
  Without the turns of the two worst machines, A has 334 ms and B 253. The trace's router keeps sending turns there, and a real one should not.
- **By keys, two machines are half of the tail.** Lookups wait for slow owners of keys, up to 16 s.
- **When racks die, every failed turn is on one of two hosts.** The replay sends a dead host's turn to the first live host from a random one on. So the host after a dead rack gets ten shares, which is more than its memory.
  Fourteen others were in that place and failed none. The control threads of those two ran for 41 and 44 s, against 4 on the median host, and their waits rose to the end.
  In a thin profile of such a host, on one starved machine, half of the time was eviction's walk over its table. That is a lead, and no trace.
- **The others pay for the reaction.** Without the three worst machines the tail is still 5.0 s, and the median turn takes 110 ms in the first 5 s. A turn then costs 25 messages of searches for helpers, 23 of
  `Locate` and its answer, 14 of marks, and 14 requests to owners and questions about them, of which three get replies. The drives read about 100 GiB, since a fragment of 170 bytes takes a page.

**What stands in the way:** turns that are sent to a slow host, an open and an append that each take two round trips, a host whose memory is overrun, and reactions to deaths that nobody paces by the turns' delay.

## Upkeep

A calm turn with sessions costs the drives 11.9 messages in A and 10.9 in B, where it was 30. `Locate` and its answer are 3.9 and 2.8, marks 3.2, writes 2.7 and pings 2.1.

| cause | mend | by itself |
|---|---|---|
| Every use of a session asked a holder of its prompt's group, and of each group that it had left | A spokesman's word on another group's chunk stands for a minute, and spokesmen change every five | 1.97 to 1.41 `Locate`s a turn, from A to B |
| In a repair, each of eight holders asked all eight about each chunk, and again until it was whole | A holder asks the next alone. It asks all only if that one lacks the chunk, or if the lot falls to itself first | 129 to 45 questions a chunk, in the simulator. The messages fell only from 3,190 to 2,900. With the first mend, `Locate`s fell from 20 to 10.5 a turn when six of 48 hosts die |
| Each free of an idle record could read the expired hosts from etcd | Only after a member or a group has changed, or every 10 s while any host is expired | not measured: these runs free no idle record |
| Each pass that repaired anything asked all owners first: about 20 rounds a holder in the run, against four when calm | In a large cluster, passes share a refresh for 15 s | 0.44 to 0.30 questions a turn, when six of 48 hosts die. One run of each on a starved machine, whose tails were 7 and 16 s. Not run at full size |

The price of the first is that a chunk which drives evict within a minute of its use is noticed that much later.

**What went wrong with the second.**

- At first it saved an eighth. The next holder often had not heard of the group's change yet, and so counted as lacking. Nothing is erased on that answer, so it now counts from any epoch.
- A story then left a chunk without a fragment. A holder that a repair has just filled ends its predecessor's watch, although its own successor may lack the chunk. So a repaired fragment is now checked like a new one.
- Checking it at once made too many messages beside a slow drive. It waits for the next of the usual checks.
- Most holders now leave no chunk for later, so the count of chunks that lack parity also goes by the holders' tallies.

**Not mended.** Dials are about 3 a second for each host, as before. By arithmetic most follow the 9% of turns that change hosts, and seats that move, but they were not counted by cause.
Marks come every 11 s and not every 40, because padded fragments fill these small drives. Every holder still asks every owner, so an owner's share of that grows with the fleet.

## The replayer on one machine

There, calls took 2 s while nodes recorded milliseconds, and the replayer's keys and comparisons were suspected. A profile of 48 hosts says otherwise: the audit is about a tenth of its time, and keys do not show.
Most is the client library's, which an engine pays too. A fifth of all was two hash maps with an entry for each block, by which a request gets one version of a key. They are now filled only if it looks a second time.

A turn took 1.5 ms in the replayer and 4.4 in the nodes, on a busy machine. At 7,000 turns a second that is 41 cores of 32. Sixteen threads that each need most of a core then compete with 1,152 that need little, so the queue probably forms at the former.
On separate machines the replayers take a tenth of a core each, and the latest 1% of turns begin 34 to 65 ms late.
