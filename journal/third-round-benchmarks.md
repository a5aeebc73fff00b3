# The benchmarks before hits were checked

These were the page of benchmarks up to 98f251a8. Their replayer left out the hashing of hits, so they cannot be compared with [today's](../docs/benchmarks.md).
"This release" is one of that round's builds, and [the last measurements](final-measurements.md) give each run's commit, flags and processor.

All hosts ran on one machine of 32 cores, over loopback TCP, without certificates. *Small* runs had 8 cores, and most had smaller blocks, memory and rates.
Three figures are one run each of three seeds. No run had a wrong block, and no turn failed unless that is said.

## A working day

`workday` replays recorded coding agents on 16 hosts, with their real pauses. Their sessions take 2.5 times the memory.
Every size and rate is a 128th of a real host's, which has a link of 200 Gbit/s and two drives.

| | `tail_ms` | `p50_ms` | the nodes' ms a turn | goal for the tail |
|---|---|---|---|---|
| with disks | 366, 347, 352 | 2.1, 2.0, 2.2 | 17.0, 14.1, 17.4 | 380: met |
| and `--router picker` | 146, 120, 147 | 3.0, 2.8, 3.1 | 12.9, 10.4, 13.4 | 225: met |
| and `--hint-ms 200` | 59, 23, 78 | 3.1, 2.9, 3.0 | 14.3, 11.1, 14.6 | 150: met |
| 0.1.0, alternately | 498, 454, 451 | 1.1, 1.2, 1.2 | 11.1, 10.6, 11.9 | |

These are the first 35 s of `workday --shrink 4`, with seeds 9501 to 9503. No block was missed. **The whole trace misses the goal,** with 453 ms in one run of seed 9601.
**The median and the processor time are worse than in 0.1.0.** The replayer now opens its session at every turn, which is 0.8 ms of the median.

**These tails rest on packing.** [`packing = "auto"`](../docs/configuration.md) packs on a real link of 200 Gbit/s only if the node has sixteen processors. RDMA never does.
With `--packing never` the tail with disks is half as long again: 764 ms against 496, side by side on a busy machine of 8 cores, with seed 1.

## Other goals

Most of these are single runs on shortened traces. [The journal](README.md) has their methods.

| | measured | goal | |
|---|---|---|---|
| `workday` by keys | 404 ms | 380 | **missed** |
| [at `--load 1.5`](writes-beside-reads.md#the-outcome): a whole trace; another's first 30 s | 611; 1,084 ms, missing nothing | 500, 0.1% | **missed** |
| at `--load 2`, with the picker and twice the drives: its first 30 s | 992 ms, missing nothing | 500, 0.1% | **missed** |
| `hybrid`; `workday` with fp8 | 321; 572 ms | | |
| `workday` with 60% of its writes, simulated | 3.1 s | 1.5 | **missed** |
| `losses` | 1,494 ms, missing 0.14% | 700, 0.02% | **missed** |
| `forks`, over the floor | 1.28 to 1.59 | 1.25 | **missed** |
| `harbor`'s processor time on 50 hosts, with disks over without | 1.5 | 1.2 | **missed** |
| `archive`, its first 20 s | 120 ms | 12 | **missed** |
| `estuary` with drives; without | 559; 22 ms | 50 | **missed**; met |
| 8 s of `estuary` without drives: by keys; four ranks | 21; 16 ms | 50 | met |
| [an eighth of the hosts leave](many-hosts-leave.md), without drives: of 576; of 1,152 | 0.21; 6.7 and 4.4 s, missing at most 0.003% | 0.25 | met; **missed** |
| 2,400 idle nodes: ready; processor time a second | 14.7 s; 0.76 ms | 60; 0.5 | met; **missed** |
| a long turn of eight ranks at home: node; Python, with the adapters' code | 3.2 to 3.9; 10 to 16 ms | 1; 3 | **missed** |
| the same on a new host: node | 59 to 74 ms | 60 | **missed** |
| `workday`'s tail, eight ranks over one | 0.97 to 1.02 | 1.1 | met |
| the tail with four links over one | 0.20 to 0.26 | 0.35 | met |
| CPU seconds a GB: read, written, TLS | 0.74, 1.42, 1.27 | 0.40, 0.55, 0.65 | **missed** |
| bytes sent for a training step of 2% | 3% | 5% | met |
| such a step, to the last replica that has its base | 0.85 to 1.13 s | 1 | **missed** by two of six |
| a full publish to the last replica, over the link's limit | 1.20 to 1.52 | 1.4 | **missed** by three of six |
| the slowest turns over those before: in a step; in a full publish | 1.4 to 2.8; 0.5 to 1.0 | 1.2 | **missed**; met |

With drives, nodes take [more processor time than in 0.1.0](reconciling-what-changed.md#against-the-release).
The slowest turns take half a second with [a thousand nodes with drives on one machine](what-drives-add-to-a-turn.md#the-outcome), and seconds in overload or under [a tight write budget](spending-wear.md).
When 144 of 1,152 nodes on one machine leave at once, its processors run out. A fleet that is overloaded already may not recover.

`losses-of-four` has no figure on a quiet machine.
**From "Failures and restarts" on, the figures are of 0.1.0,** except `bench/overload.py` and `harbor` by keys with disks. There, "the previous release" is the one before it.

## Sessions that fit in memory

`turns` has 8 hosts, blocks of 2 MiB and 100 turns a second, a tenth of them on a new host. These are its first 20 s with no cap, and seeds 9611 to 9613. No block was missed.

| | `tail_ms` | `p50_ms` | the nodes' cores | goal for the tail |
|---|---|---|---|---|
| this release | 55, 47, 44 | 3.7, 4.1, 4.0 | 2.1, 2.0, 1.8 | a tenth of Mooncake's, or 67, 88, 69: met |
| the first version, `bench/BASELINE`, alternately | 58, 57, 51 | 2.4, 2.6, 2.6 | 1.7, 1.6, 1.4 | |

**The median and the processor time are worse than the first version's.** Each ran with its own replayer, and today's opens its session at every turn.
Compare figures only within a table: on another machine, the first version had 31 to 33 ms for the whole trace, and 0.1.0 had 26 to 30.

Two cases were measured only on 0.1.0, on that other machine:

| | `tail_ms` | goal |
|---|---|---|
| on links of 100 Gbit/s | 79 | 1.35 times the floor: met, with 1.16 |
| by keys | 185 | 232: met |

## Beside other systems

Peers cannot be capped, so nothing is capped here. The systems took turns on one quiet machine, with seeds 9611 to 9613. Neither missed a block.

| | tensorkeel | Mooncake 0.3.13 | times ahead | goal |
|---|---|---|---|---|
| `turns`, its first 20 s: `tail_ms` | 55, 47, 44 | 672, 882, 694 | 12, 19, 16 | 10: met |
| `p50_ms` | 3.7, 4.1, 4.0 | 7.0, 7.7, 6.7 | | |
| `workday`, its first 30 s: `tail_ms` | 51, 44, 38 | 907, 1,260, 352 | 18, 29, 9 | 5: met |
| `p50_ms` | 2.6, 2.5, 2.4 | 5.1, 5.6, 4.7 | | |

Mooncake had its SSD offload on for `workday`, with the same memory and disk, and the best of [the settings that we tried](replaying-keys-and-disks.md#mooncake-with-ssd-offload).
Its checksums were off, and ours were on. Nobody had RDMA, with which Mooncake may well be faster.

**Mooncake's figures vary much.** For the whole traces on another machine it had 379 to 412 ms and 190 to 430, where 0.1.0 had 26 to 30 and 41 to 47. Redis 7.0.15 had 414 to 500 for `turns` there.
`make bench` repeats the comparison on `turns`, and [the replayer's guide](../bench/README.md#beside-the-peers) has the commands for `workday`.

## Failures and restarts

A *bystander* is a turn whose session has never been on a host that failed. All but `harbor-losses` are small.

| | `tail_ms` | missed | goal |
|---|---|---|---|
| `workday-faults`: a host killed, one wiped, one paused | 519, 534, 534 | at most 0.0002% | 1,081, 900, 951 ms, and 0.2%: met |
| the same by keys | 520, 554, 550 | at most 0.0002% | the same: met |
| `failover` with disks | 134, 144, 126 | at most 0.0001% | bystanders under 500 ms: met |
| `failover` without disks | 139, 162, 133 | 0.033%, 0.052%, 0.046% | 0.05%: **missed** by one seed |
| `harbor-losses`: 20 of 400 hosts gone for good | 1,034 | no bystander's block | no failed turn: met |
| a rolling restart, if the router is told | 39, 28, 41 | none | 300 ms: met |

A router that is not told takes a second to notice, which then makes up most of the tail. A lost host's fragments are made again in 11 to 18 s, and turns do not notice it.

## Overload

The goal is no failed turn. All of these are small. Sessions have a [fetch limit](../docs/overload.md) of 4 s, and requests by keys have none.

| | `tail_ms` | missed | failed turns |
|---|---|---|---|
| `workday-burst` | 1,422, 877, 1,121 | next to none | none |
| the same by keys | 1,509, 704, 1,120 | 0.01% | none |
| `workday --load 2` | 10,663, 10,009, 10,621 | 6% to 10% | none |
| the same by keys | 19,964, 16,801, 18,225 | 2% to 3% | none |
| `turns --load 8` | 81, 281, 4,617 | at most 0.04% | none |
| `turns --load 10` | 124, 165, 30,544 | at most 3% | 0, 0, **4,279** |
| `turns --load 12` | over 30,000 | 2% to 3% | **3,553, 7,453, 3,602** |

So overloaded drives and links cost waits and misses. These machines run out of processors at about load 10, and those rows were measured without [shedding of conversations](../docs/overload.md#when-processors-are-short).

`bench/overload.py --node-cores 2` measures that: Harbor's turns on 25 nodes that share two cores, at several times the pace for 12 s. A turn is good if it takes at most 500 ms, misses nothing and is not shed.
These are single runs, four at a time on a quiet machine of 32 cores. With shedding no turn failed. *Normal* is prompt and not shed: up to a third of the turns after that still miss what was shed.

![Goodput against load](goodput-against-load.svg)

| | offered a second | good | shed | normal after | 0.1.0: good | failed turns | normal after |
|---|---|---|---|---|---|---|---|
| by keys | 2,437 | 2,437 | 0 | 0 s | 2,437 | 0 | 0 s |
|  | 3,440 | 3,005 | 206 | 1 s | 3,433 | 0 | 0 s |
|  | 4,438 | 2,918 | 974 | 1 s | 2,896 | 0 | 1.5 s |
|  | 10,438 | 1,386 | 8,174 | 1.5 s | 138 | 18,990 | not in 8 s |
| with sessions | 5,927 | 5,927 | 0 | 0 s | 5,927 | 0 | 0 s |
|  | 8,927 | 7,658 | 54 | 1 s | 8,295 | 0 | 0 s |
|  | 11,936 | 6,708 | 3,113 | 1.5 s | 8,600 | 0 | 2.5 s |
|  | 26,959 | 5,707 | 18,726 | 1.5 s | 3,250 | 0 | not in 8 s |

**At three times capacity, goodput is 46% of its peak by keys and 75% with sessions. The goal is 90%.** Near capacity, shedding costs up to 22% of the goodput that queueing gives for 12 s.
Since the replayer opens its session at every turn, single runs with sessions have 5,147 good turns of 6,000 and 3,507 of 18,000, or 68%.
Conversations that are shed still get their local blocks, which by keys costs a twelfth of a whole turn.

## Capped links and rollouts

| | over the floor | goal |
|---|---|---|
| `turns-capped`, 20 Gbit/s, small | 1.30, 1.30, 1.39 | 1.35: **missed** by one seed |
| the same with bf16 | 0.89, 0.86, 0.90 | 1: met |
| `samples`: twelve hosts continue one prompt, small | 0.77, 0.98, 1.03 | 1.5: met |
| `rollout` to 300 hosts | 1.04 | 1.25: met |
| the same with bf16 | 0.79 | 0.9: met |
| `rollout-faults`: the publisher and six replicas fail | 1.22 | |
| `rollout-live`: beside turns, whose tail goes from 238 to 248 ms | 1.52 | |

`rollout-large` brings 3.8 GB to each of 8 hosts in 1.03 s, with no cap.

## Many small blocks

`harbor` has the counts of [the fleet that we design for](../docs/sizing.md): 400 hosts, 60 million blocks, and 250,000 created and freed each second. Its blocks have 64 bytes.

| | `tail_ms` | memory for each block | goal |
|---|---|---|---|
| sessions | 2.6 | 164 B | 25 ms and 250 B: met |
| the previous release | 4.8 | 151 B | |
| on 1,000 hosts | 8.8 | 248 B | |
| with disks | 509 | 471 B | 25 ms and 250 B: **missed** |
| by keys | 167 | 256 B | 50 ms and 250 B: **missed** |

With disks, all 400 nodes share one drive. There, and by keys, they take 17 to 18 cores instead of 9. On separate machines a block costs 275 to 345 B, since each then counts its own copy of the program.

By keys and with disks, over the first 16 s, no turn fails and no shard is taken over. The goal is 25 ms at 400 hosts, and it is **missed**.

| hosts | `tail_ms` | missed blocks | the nodes, for each turn | memory for each block |
|---|---|---|---|---|
| 200 | 16, 50, 18 | none | 2,000 µs, 18 messages | 410 B |
| 400, one run, which fills the machine | 2,689 | 15,805 | 1,665 µs, 17 messages | 412 B |

With 50 such hosts at rest, one death costs the others 3.2 s of processor time in all and no read of a drive, apart from repair. That is one run of `bench/death.py`.

## Other traffic

| | `tail_ms` | the previous release | |
|---|---|---|---|
| `hot`: one prompt takes 65% of 13,000 calls a second | 2.1 | 19.7 | no miss. With hits checked it [overloaded the machine](threads-of-a-check.md) |
| `conversation`: a chat trace without sessions, small | 133, 138, 140 | 132, 124, 135 | 33% hits in both. Seed 2 **misses** the goal of 10% |
| `coding`: long contexts, and rewinds | 11.9 | | no miss |
| `rebalance`: all sessions start on a quarter of the hosts | 2.6 | | the busiest ends with 1.12 times the mean |
| `churn`: 100,000 appends a second | 8.3 | | 14 cores |

## Time to first token

`make bench-llm` times the next turn of a conversation of 4,096 tokens (94 MB) on another vLLM engine, with SmolLM2-135M **on the CPU** and two threads an engine.
These are the medians of five rounds, with the range. The machine's 32 cores were busy with other work, at a load average of about 21, and the contenders took turns.

| ms | from another host's memory | from disk |
|---|---|---|
| recomputing | 3,677 (3,430 to 4,315) | the same |
| LMCache 0.5.7, a server for each engine | 551 (479 to 672) | 587 (538 to 659) |
| LMCache, one server for both | 577 (487 to 612) | |
| tensorkeel, by keys | **95** (89 to 100) | **101** (92 to 122) |
| tensorkeel, in a session | **85** (81 to 103) | **101** (91 to 122) |
| no change of host: vLLM's own cache | 59 (56 to 67) | |

Our blocks crossed the loopback, with spare copies off. LMCache's servers shared a folder, and it has no sessions. It ran its path for engines without CUDA, so this says nothing about it on a GPU.
Both read the same virtual drive past the page cache. Its host may have cached the data, so a real drive can be slower.
