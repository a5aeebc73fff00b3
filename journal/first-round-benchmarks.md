# The first round's benchmarks

Every goal of the first round, beside what was measured. [The benchmarks](../docs/benchmarks.md) have the present figures.

## How to read the figures

All that follows was measured before the store and the disk tier were built.

Unless a figure is marked *busy* or is of separate machines, it comes from an otherwise idle virtual machine with 32 vCPUs and 128 GiB. Every host is a real node process,
and bytes between them go over loopback TCP. Settings are the defaults, so checksums, fencing and spare copies are on. Traces are replayed whole unless a length is given.
*Busy* figures come from a machine of the same size that was compiling and testing meanwhile; trust their counts and ratios, and not their times.
**Figures are of d72e437, on an Intel Xeon, unless they name another commit.** Those marked *EPYC* are of earlier commits on an AMD EPYC, and the two machines can differ by half or more, either way.
No run found a wrong block or failed a turn, except as stated, and none was dropped. Rollouts and one run of `turns` had `--verify all`, and the others the ordinary checks.
Two things are the rig's and not the layer's. Nodes that outnumber the cores run as `SCHED_BATCH`, which saves 4 to 13% of their processor time in `harbor`.
And since a48a129 forks no longer queue in the replayer, so a tail in overload cannot be compared with an earlier one.

    make bench                  # Mooncake, Redis, bench/BASELINE and this checkout, alternately, at rising loads
    cargo build --release -p tensorkeel && tools/install-etcd
    bench/generate.py failover --seed 2 > trace.jsonl
    TENSORKEEL_ETCD=.tools/etcd target/release/tensorkeel bench trace.jsonl --json      # and --verify all, or --secure

The peers are Mooncake Store 0.3.13.post1 (TCP, checksums off, the best settings that we found), Redis 7.0.15 and Ray 2.61. Their replayer is kinder than ours:
an engine keeps a free copy of what it last served, and nothing is compared after the clock.

## Turns

8 hosts, 2 MiB blocks, 100 turns a second, a tenth of them on a new host. All four took turns on one machine (`make bench BENCH="--loads 1"`).

| | `tail_ms`, seeds 1, 2, 3 | median | worst | `p50_ms` | nodes' cores | sent, GB |
|---|---|---|---|---|---|---|
| **tensorkeel** | 28.9, 29.1, 23.7 | **28.9** | 29.1 | 2.2, 2.2, 2.1 | 5.3, 5.1, 4.5 | 566, 529, 528 |
| `bench/BASELINE` (1edd663) | 40.6, 40.8, 37.0 | 40.6 | 40.8 | 2.4, 2.5, 2.3 | 2.0, 2.1, 1.8 | 171, 166, 161 |
| Mooncake | 1,094, 784, 684 | 784 | 1,094 | 7.5, 6.9, 5.4 | | |
| Redis | 3,159, 2,274, 786 | 2,274 | 3,159 | 20.1, 15.9, 15.1 | | |

The goals were a fifth of the best peer's tail, a median turn no slower than its, and no miss. All are **met**: the tail is a twenty-seventh of Mooncake's.
The peers did better three hours earlier on the same machine, with medians of 649 and 784 ms, when 2f733d7 had 29.0.
It is only 29% shorter than our own baseline's here. On the EPYC, where the baseline's fetch is slower, c0ca6a5 had 33 ms against its 63, Mooncake's 557 and Redis's 672.
Seed 1 with `--verify all` had no wrong block either, and a tail of 36 ms, since those comparisons share the machine. Of the 29 ms, 24 are the resolve and 5 the open, check and append.

![Wait against load](../docs/wait-against-load.svg)

| seed 1's first 30 s, one run each | load 2 | load 4 | load 5 | load 6 | load 8 | load 10 |
|---|---|---|---|---|---|---|
| `tail_ms` | 27.6 | 35.9 | 43.8 | 51.9 | 270 | 30,060 |
| `p50_ms` | 2.0 | 2.1 | 2.3 | 2.6 | 7.3 | 428 |

The last two, and the plot, are of 2f733d7, and those two had 30 of the cores. Up to load 8 no block was missed. At load 10, 333 turns failed and `miss_ratio` was 0.015. On the EPYC, b06c456 had 170 ms at load 5 and collapsed at load 6; we do not put that difference down to the code.
Both peers are over the limit of 500 ms at load 1, and were tried at no other load here. So the goal of four times the best peer's capacity is **met, on those short runs**.

## Capped links and failures

| | seeds 1, 2, 3 | median | worst | goal |
|---|---|---|---|---|
| `turns-capped`, `tail_ms` | 397, 335, 351 | 351 | 397 | |
| over `floor_ms` (338, 313, 312) | 1.18, 1.07, 1.12 | 1.12 | 1.18 | 1.5: met |
| the same on [eight separate machines](runs-on-separate-machines.md) (58cceb7, scaled by 16) | 1.58, 1.26, 1.51 | 1.51 | 1.58 | 1.5: **missed** |
| `failover`, `tail_ms` | 130, 166, 120 | 130 | 166 | |
| `bystander_max_ms` | 318, 335, 298 | 318 | 335 | 500: met |
| failed turns, and bystanders' misses | 0, 0, 0 | 0 | 0 | 0: met |
| `miss_ratio` | 0.00060, 0.00060, 0.00039 | 0.00060 | 0.00060 | 0.0005: **missed** by two seeds |
| the same at 2f733d7 | 0.00047, 0.00054, 0.00030; seeds 1 and 2 again, 0.00039 and 0.00060 | 0.00047 | 0.00060 | |
| the same at b06c456, *EPYC* | 0.00101, 0.00073, 0.00044 | 0.00073 | 0.00101 | |

That ratio [depends much on chance](spare-copies.md#too-little-memory-for-every-standby): memory holds standbys for three quarters of the blocks, and a fault elsewhere would often miss the goal.

**A rolling restart** (`turns-rolling`, seed 1) failed no turn and missed no block, which **meets** the goal.
It does cost time: `tail_ms` is 1,889 and the longest wait 2.3 s, mostly in retries and in the queue behind them.
[The journal](rolling-restarts.md) says why it used to miss 0.11%.

## Rollouts

No wrong byte in any run. The Xeon is slow to give a page for the first time. At 2f733d7 over half of a rollout's busy time there was the kernel clearing new pages, and nodes stood still for long enough to cause
100 to 240 takeovers. Run alternately with the last two below, it took 1.56 times the floor twice. Now there are no takeovers, probably since [heaps take fewer huge pages](the-soak.md#resident-memory-was-the-high-water-mark-of-bursts).

| | Xeon, seed 1 | *EPYC*, cbbb8a2, seeds 1 to 3 | goal |
|---|---|---|---|
| `rollout`, 300 replicas, over the floor of 10.5 s | 1.06, 1.25, 1.06 | 1.08, 1.10, 1.08 | 1.25: met |
| copies that the busiest host sent | 1.01 to 1.05 | at most 1.02 | 1.25: met |
| `rollout-faults`, over the floor | 1.10 | 1.15 at worst | 1.6: met |
| `rollout-large`, 3.76 GB to 8 hosts | 1.17 s | 1.71, 1.70, 1.65 s | twice Ray's rate: met. At an earlier commit, *busy*, 1.35 s against its 8.5 and 9.0 (`bench/ray_broadcast.py`) |
| `rollout-live`, over the floor | 1.64, 1.37, 1.42; the last two alternately with 1.45 and 1.40 for 2f733d7 | 1.43, 1.39, 1.36 | 1.6: **missed** in one run of three |
| the turns' tail during it, over that before | 0.95, 0.97, 0.92 | 0.99, 0.98, 0.97 | 1.5: met |
| `rollout` on [300 separate machines](runs-on-separate-machines.md), at an earlier commit | | 1.18 there, and 2.75 before feeds took relays, with more dead links | 1.4: met in one run |

## Sharing and policies

One run of seed 1 each. The last two rows are *busy* and of earlier commits: see [policies](policies.md).

| | measured | goal |
|---|---|---|
| `hot` | `owner_skew` 1.25, no miss, `tail_ms` 6.0 | 2, and a `miss_ratio` of 0.001: met |
| `coding` | no miss, `tail_ms` 21.7, `p50_ms` 1.1 | 0.001: met |
| their tails on the *EPYC* | 27.7 and 31.7 at 1fcf49b; 7.7 and 15.7 at cbbb8a2 | no worse: met |
| `rebalance` | `turn_skew` 1.10, no miss, `tail_ms` 3.2 | 1.3: met |
| `conversation` | `hit_ratio` 0.332; [one perfect LRU](evicting-put-blocks.md) has 0.335. `tail_ms` is 127, nearly all of it the charge for misses | 0.32: met |
| half of all appends on one shard | its owner's share falls from 52% to 5.5% within 6 s | |
| a move of 667 blocks of 2 MiB | appends are held for 0.4% to 1.3% of it | 5%: met |

## Harbor's counts

Blocks are 64 B here, and 4 KiB in `churn`. Three figures are seeds 1, 2 and 3, and one is seed 1. [The cost of a small turn](cost-of-a-turn.md) says where the time goes.

| | measured | goal |
|---|---|---|
| `harbor`, 400 hosts | over 60.4 million blocks live; at least 253,000 created and 258,000 freed a second; no miss or takeover | 60 million, 250,000: met |
| `tail_ms` | 3.6, 3.3, 3.6, and `p50_ms` under 0.8. Earlier, seeds 1 and 2 had 4.5 and 3.7, alternately with 3.9 and 4.1 for 2f733d7. Each run has a stall of 12 to 46 ms, which we have not explained | 25: met |
| overhead for each block | 151, 151, 152 B | 250: met |
| cores of all nodes | 10.7, 11.3, 11.5. In the earlier pairs 11.2 and 9.7, against 10.0 and 10.0. The machine varies: 2f733d7 has also had 13.8 on it | 12: met |
| requests to etcd | 0.7, 0.8, 0.7 a second from all hosts together, and 0.9 at load 4 | 2 a second for each host: met |
| `harbor --load 4` | about a million blocks created and as many freed a second, and no miss or takeover, with 24 cores for nodes and 7 for the replayer. `tail_ms` was 397 on all 32 cores. On 30 it was **7,983**, **3,105** and 388, alternately with 479, 804 and 428 for 2f733d7, which has had 1,825. So the latest changes may have made it worse | 500 ms: **missed** in two runs of four |
| `churn` | 99,000 appends a second, `tail_ms` 6.7 (2.8 at 2f733d7, one run each), 14.9 cores | |
| `churn --load 2.5` | 249,000 appends a second, `tail_ms` 305 (189 at 2f733d7), `p50_ms` 3.5, with 17.1 cores and 9.1. On the *EPYC*, cbbb8a2 had 738 ms | 500 ms: met on the Xeon, in one run |
| `harbor-1000` | `tail_ms` 9.3, no takeover; 14.8 cores and 223 B a block | 100: met |
| `harbor-faults` | on shards that can be sealed, bystanders waited at most 297 ms and missed nothing, and groups were whole in 0.4 s. Four were stranded: their calls ended within 1.35 s, and they were whole 0.2 s after their hosts returned. Over all turns, `tail_ms` is 1,442, the longest wait 18.1 s and `miss_ratio` 0.0044 | as in the next two rows: met |
| `harbor-faults`, whole, seeds 1 to 3 (683370b and just before, *busy*): shards that can be sealed | bystanders waited at most 421, 814 and 377 ms and missed nothing; groups were whole within 0.5, 1.0 and 0.5 s. No wrong block or failed turn | 1 s and 30 s: met |
| the 4, 4 and 0 shards that lost their owner and a backup | calls ended within 1.14 s, with an error that names the shard. Whole 0.2 and 0.3 s after their hosts returned, but empty: their sessions were recomputed | a prompt, clear error, and recovery: met |
| starting 400 nodes | 8.6 s, *busy*, at an earlier commit. A whole run of `harbor` now takes 11 s more than its trace, with set-up and checks | 30 s: met |
| soaks of 30 and 60 minutes at 64 hosts (`bench/soak.py`, on eight cores each), middle against last third | a node's resident memory rose by 1.0% and 1.7%, from about 12 MB. In the shorter one, what etcd has in use went from 132 to 136 KiB, with the same 385 keys | no growth, within 3%: met for 60 minutes, **missed** by that one page for 30. See [the checks](earlier-checks.md#the-soak) |
| `harbor` on 25, 100 and 400 [separate machines](runs-on-separate-machines.md) | `tail_ms` 30.2, 19.0 and 84.8, on a network that lost 1.4% of its links at 400. No miss or wrong block | at 400, twice that at 25: **missed** |
| cores a node there | 0.0248, 0.0253 and 0.0257 | 1.25 times: met |
| 400 machines: ten destroyed, an owner frozen for 20 s, etcd cut off | no wrong block in 473,341 turns. 1,188 failed, since four shards lost two members | no wrong answer: met |

![Waits and processor time against hosts, on separate machines](harbor-against-hosts.svg)

## With security on

Seeds 1 to 3. `harbor` ran alternately without and with `--secure`, and `turns` within half an hour of the runs above. Payloads are not encrypted.

| | off | on | medians | goal |
|---|---|---|---|---|
| `turns`, `tail_ms` | 28.9, 29.1, 23.7 | 26.6, 21.4, 26.4 | -9% | within 10%: met |
| `harbor`, `tail_ms` | 3.63, 3.33, 3.61 | 3.45, 2.98, 3.78 | -5% | within 10%: met, but see below |
| `harbor`, `p99_ms` | 2.58, 2.64, 2.79 | 2.75, 2.39, 2.94 | +4% | |
| `harbor`, cores | 10.7, 11.3, 11.5 | 11.7, 10.4, 12.1 | +4% | |
| `harbor`, bytes a block | 151, 151, 152 | 169, 169, 167 | +12% | |

Security makes nothing faster: its cost is within the spread of these runs. On the *EPYC*, b06c456 paid 19% in cores and 8 to 31% in `p99_ms`.
[Making links ahead](security.md#links-made-ahead) removed most of the cost to the tail.

## Single calls

All *busy*, and of earlier commits. `bench/python_calls.py` measures the first three rows, and `cargo run --release -p tensorkeel-node --example fetch_rate` the fourth.

| | measured | goal |
|---|---|---|
| a local resolve of 667 blocks of 2 MiB from Python | 147 and 183 µs, 1.2 times a resolve of one block | at most 3 times |
| the same, and a `memoryview` of each block | 610 and 793 µs | |
| **the same with `verify=True`** | **25 ms** on eight threads, and 203 ms on one | |
| a fetch of 1.3 GB, hashed | 43 ms, where 24 bare sockets took 57 ms. [Since then](a-faster-fetch.md), on an idle machine: 600 MB at 40 GB/s | at least 70% of their rate |
| a node at rest, one of 400 | 0.1% of a core, counting only its control thread | under 1% |

`verify=True` hashes all 1.4 GB again, which is why a local hit is not verified unless you ask. Bytes from another host are always hashed as they arrive.
More is in the journal: [the client](engine-client.md), [fetching](fetch.md). [security.md](../docs/security.md) has the cost of TLS.

## Where tensorkeel loses

- **Lasting overload is a cliff.** `turns` holds load 5 on the EPYC and load 8 on the Xeon. A burst beyond capacity [queues for memory](overload.md) and loses next to nothing. But after 30 s a little above that, memory has given way, and turns wait 30 s or fail. Nothing sheds load.
- **Spare copies are dear.** The baseline has none, and a slower fetch. Against it, our tail is 29% shorter on one machine and 47% on the other, but nodes take 5.1 cores instead of 2.0, and they send three times the bytes.
  On separate machines with capped links, an earlier version of them gained nothing. `--spare-copies never` turns them off.
- **Small turns cost too much processor time**, about 0.6 ms of all nodes' for each turn of `harbor`. One machine keeps up with a million blocks a second, but its busiest sessions queue, so the goal for capacity at Harbor's counts is missed as often as met.
- **A cluster on the brink of full makes turns wait** rather than lose a session, for up to 5 s: see [closing holes](closing-holes.md#what-it-costs-at-the-brink).
- **Security costs `harbor` up to 20% more processor time.** In a cluster of over 16, the first large fetch from each peer also [waits for handshakes](a-faster-fetch.md#streams-opened-ahead).
- **Failures cost more than planned.** `failover` misses a little more than the goal allows. A shard that loses its owner and a backup keeps its sessions waiting until they return.
- **A real network lengthens the tail.** `harbor` has about 4 ms on one machine and 85 ms on 400. [Dead links](dead-links.md) get a relay, but only after about 0.3 s.
- **There is no RDMA.** Mooncake's published figures use it, and with it Mooncake may well be faster. Our fetch rate is loopback's, with 28 threads each kept on a processor. It has not been timed over a real network card, or beside engines that spin.
- **Not measured at this commit:** anything on separate machines, `--verify all` on anything but `turns` and the rollouts, and `--secure` on anything but `turns` and `harbor`.

## Sizing

**All of this section is extrapolated.** No rig of ours holds Harbor's counts and its bytes at once, so it multiplies costs from `turns` (full size) and `harbor` (full count).
One Harbor host keeps 150,000 blocks of 2 MB and serves 39 turns a second, which append 1.25 GB/s and fetch 5.2 GB/s.

| one host needs | | from |
|---|---|---|
| cores for the node | 3 to 4, and 9 to 12 if spare copies triple the traffic; up to 28 in bursts, for the shortest wait | `turns` costs nodes 0.5 to 0.8 CPU seconds for each GB sent, both ends together, at loads 1 to 5. A real network card's costs will differ |
| cores for the directory | 0.025 to 0.035 | `harbor`, over its 400 hosts. Separate machines had 0.025 |
| `memory` | 470 GB, and the weights that it serves | 300 GB live, at the 64% that `turns` was measured at. What is left over holds spare copies |
| memory beside that | 23 MB, or 26 with security on | `harbor`'s overhead for each block. Page tables add 0.2% of what each process touches, where huge pages cannot be had |
| network | 42 Gbit/s each way on average, so 100 Gbit/s or more | a whole session takes 106 ms at 100 Gbit/s, and the tail cannot be much shorter unless a spare copy is there. Spares use what is idle: up to three times the traffic in all |

**At 10,000 hosts** we expect these to give way, in this order. Nothing above 1,000 has been run.

1. **A link between every pair.** Links are made on demand, but with sessions moving at random each node ends up with 10,000: 10 MB, or 52 MB with TLS, plus as many descriptors and
   kernel sockets, and 50 million connections in the network. A restarted node spends about 4 s of its one control thread on TLS handshakes.
2. **Every node watches every member and shard.** One change is 10,000 messages from etcd, and a cold start grows faster than the hosts: joining took 1.0 s for 400 and 3.3 s for 1,000 (*busy*).
3. **One coordinator** takes a load report from every busy node each second, on its control thread. Only the policies would suffer.

The directory's work for each host does not grow with the cluster, and etcd sees no request for a turn.
