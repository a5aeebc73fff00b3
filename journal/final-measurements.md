# The last measurements

[The benchmarks](third-round-benchmarks.md) have the figures. This page says where each came from, and what measuring found.
The sections before "`workday` at 43b27bdb" are of the second round, which ended in 0.1.0.

## Commits and machines

Checks found faults while these ran, so they are of three commits. 04f3b44 differs from eedd9e1 only for a node that hears nobody. c84a710 differs from that only where a full host has both sessions and put blocks.

| machine | commit | runs |
|---|---|---|
| 32 cores of an EPYC, otherwise idle | eedd9e1 | `workday`, alternately with 771ca8f |
| 32 cores of a Xeon at 2.8 GHz, otherwise idle | eedd9e1 for seeds 1 and 2, then 04f3b44 | `turns`, in turn with 771ca8f, `bench/BASELINE`, Mooncake and Redis |
| the same | 04f3b44 | `turns` at 100 Gbit/s, `harbor`, with disks and with losses, `churn`, `coding`, `rebalance`, and the other rollouts |
| the same | c84a710 | `hot`, `turns` and `harbor` by keys, `harbor-1000`, the packed `rollout`, and the uncapped `workday` in turn with Mooncake |
| 8 cores of an EPYC, whose hosts withheld up to 140 s a run | c84a710 | `workday` with and without disks, by keys with disks, `workday-faults`, `workday-burst`, `failover`, `conversation` |
| the same | eedd9e1 | all other small runs |

Small runs with disks had `--shrink 2`, as did `samples`. Overload, `turns-capped` and `turns-rolling` had `--shrink 4`. The rest were whole. An older commit got the trace without `host_disk_bytes`, `disk_bytes_per_s` and `contents`.
With `--verify all`, seed 1 of `workday --by-keys`, `workday-faults`, `samples` and the packed `turns-capped` had no wrong block. The other figures had no such run.

## Figures that the page leaves out

| small, seeds 1 to 3 | `tail_ms` |
|---|---|
| `workday` at eedd9e1, in turn with the next two | 441, 409, 416 |
| at 771ca8f | 9,891, 9,088, 9,422 |
| at `bench/BASELINE` | 9,061, 7,998, 8,039 |
| `workday` at c84a710 | 445, 412, 414 |
| by keys without disks, on links of half the rate | 8,860, 8,038, 7,992, and no failed turn or takeover |
| `failover` at 771ca8f | 187, 178, 189, missing 0.038%, 0.066% and 0.049% |

Not measured again: budgets for writes, reading one session back, `--no-after`, `--no-shedding`, a rolling restart that the router is not told of, the longest calls and the median in overload, Redis on `workday`, and the time to first token.

## `hot` had become 250 times slower

Nobody had run it whole on a large machine since the store was rewritten. Seed 1, one run each but the third:

| | `tail_ms` | calls that got `Full` |
|---|---|---|
| 771ca8f | 19.7 | 0 |
| f5a7baf | 1,042 | 30 |
| 04f3b44, with longer waits for migration | 4,864, 5,414, 5,314 | 5,540 to 7,272 |
| **c84a710** | **2.1** | 0 |

All slow turns came after second 24, when every host filled up with blocks that were put and never read. Those go first, and are worth no wait. But a node skipped its waits only if it had no session at all.
So 64 equally full hosts moved live sessions to each other, to spare blocks that nobody wanted, and turns piled up behind that until admission refused them.

Now a reservation looks at what it would really evict. If that is only chains, and unread blocks take over a quarter of memory, it waits and migrates as a node without sessions does.

The simulator refused three versions of this, with 1 to 5 seeds in 10,000 to 40,000 each time.

- Counting bytes was not enough, since chains that are being read cannot be evicted. It now walks the victims.
- **A session's chunk that had been read by its keys counted as a chain's from then on.** That bug was older, and had been hidden by the node's other sessions.
- Chains can leave no hole that is large enough. A reservation that reaches a session after all now waits then.

A second reader found two gaps, which are **not mended**. Both need chains that leave no hole large enough, and both cost a miss.

- The chains that were just evicted count as recent losses. So the session that comes next gets no retries, as a first loss would.
- A survey that withholds sessions, because only chains seemed at stake, counts as having found nothing to move. That waiter may then evict a session untried.

Admission still counts a shared prompt once for each session that uses it. That made the pile-up worse, and was not changed.

## Past the processors' capacity

[Earlier runs](shedding.md#whom-to-admit) of `turns --load 12 --shrink 4` failed no turn. On these machines nearly all did, before and after the longer waits for migration. Both builds took turns on each machine.

| failed turns | f5a7baf | later |
|---|---|---|
| load 8 | none, with tails of 81, 203 and 104 ms | none, with 81, 281 and 4,617 |
| load 10 | 0, 0, 2,514 | 0, 0, 4,279 |
| load 12, nine runs | 37,955 in all, and none in one run | 62,133 in all |

So the earlier zeros probably owed much to quicker machines. The longer waits seem to make a collapse worse, and were kept because they save sessions in a nearly full cluster.

## `harbor` with disks

Its tail was 509 ms and a block cost 471 B, where an EPYC had given 13 to 179 ms and 270 B. The replayer itself ran 204 ms late. Whether the machine or the code is to blame was not found out.

## Tests that failed meanwhile

- Two tests of `check` failed at the same moment, on a machine with a load average near 400: turns fell back while their shard changed hands. A slow etcd is the likely cause, which the check could not see. It now records that (c3d2b78).
- An append succeeded with both backups paused, because its owner had gone on alone. We first took that for the test's mistake (f0fd110). It was [a real fault](fencing.md), which separate machines then showed.
- Four tests of hybrids expected 1,088 cached tokens and got 864. Without AVX512-BF16 vLLM keeps a smaller state, and so picks smaller blocks.
- `what_two_hosts_have_just_put_is_found_from_a_third_…` missed a key once, at a load average of 200. It did not recur in 24 runs, and **is not explained**.

## `workday` at 43b27bdb

Release builds without LTO, on a quiet machine of 32 cores, against 8c60e2a9.

| | `tail_ms` | `p50_ms` | the nodes' ms a turn | goal for the tail |
|---|---|---|---|---|
| with disks | 366, 347, 352 | 2.1, 2.0, 2.2 | 17.0, 14.1, 17.4 | 380: met |
| and `--router picker` | 146, 120, 147 | 3.0, 2.8, 3.1 | 12.9, 10.4, 13.4 | 225: met |
| and `--hint-ms 200` | 59, 23, 78 | 3.1, 2.9, 3.0 | 14.3, 11.1, 14.6 | 150: met |
| 0.1.0, alternately | 498, 454, 451 | 1.1, 1.2, 1.2 | 11.1, 10.6, 11.9 | |

These are the first 35 s of `workday --shrink 4`, with seeds 9501 to 9503. No block was missed. The whole trace may be slower.
**The median and the processor time are worse than in 0.1.0.** Idle sessions are now packed, and the replayer now opens its session at every turn.

## Beside Mooncake and the first version, at 511d40b6

The goals are tails ten times shorter than Mooncake's on `turns`, and five times on the uncapped `workday`. **Every seed met both, on shortened traces.**

All ran on one quiet machine with 32 cores of an EPYC and 126 GiB, each replay on a private loopback with cubic, as `bench/contenders.py` makes it. Both of our builds were release builds without LTO.
The first version is 1edd6638, with its own replayer. Mooncake is 0.3.13.post1, through `bench/contenders.py mooncake`, with `--batch 256` for `workday`. Both kept their files on the same drive.
`turns` was cut after 20 of its 60 s, and `workday --set link_bytes_per_s=0 --set disk_bytes_per_s=0` after 30 of its 120. Neither was shrunk. These are all the runs, in their order.

| seed | trace | system | `tail_ms` | `p50_ms` | `p99_ms` | turns | the nodes' cores | Mooncake's tail over ours |
|---|---|---|---|---|---|---|---|---|
| 9611 | `turns` | the first version | 58.0 | 2.4 | 43.1 | 1,991 | 1.7 | |
| | | ours | 54.7 | 3.7 | 42.0 | 1,991 | 2.1 | |
| | | Mooncake | 671.6 | 7.0 | 464.9 | 1,991 | | 12.3 |
| | `workday` | ours | 50.9 | 2.6 | 36.0 | 3,721 | 2.4 | |
| | | Mooncake | 906.6 | 5.1 | 741.1 | 3,721 | | 17.8 |
| 9612 | `turns` | the first version | 57.3 | 2.6 | 44.0 | 1,940 | 1.6 | |
| | | ours | 46.5 | 4.1 | 38.2 | 1,940 | 2.0 | |
| | | Mooncake | 881.5 | 7.7 | 566.3 | 1,940 | | 19.0 |
| | `workday` | ours | 44.1 | 2.5 | 35.3 | 3,363 | 2.2 | |
| | | Mooncake | 1,259.7 | 5.6 | 1,029.2 | 3,363 | | 28.6 |
| 9613 | `turns` | the first version | 50.7 | 2.6 | 40.5 | 2,023 | 1.4 | |
| | | ours | 44.3 | 4.0 | 37.0 | 2,023 | 1.8 | |
| | | Mooncake | 693.6 | 6.7 | 440.7 | 2,023 | | 15.7 |
| | `workday` | ours | 37.9 | 2.4 | 29.2 | 3,633 | 2.0 | |
| | | Mooncake | 351.8 | 4.7 | 230.7 | 3,633 | | 9.3 |
| | `turns` | ours, `--verify all` | 109.0 | 14.6 | 87.5 | 2,023 | 4.2 | |
| | `workday` | ours, `--verify all` | 43.7 | 3.0 | 34.5 | 3,633 | 2.3 | |

No run missed a block, had a wrong one or failed a turn. The peers' replayer has no count of the last two: it compares a word in each 4 KiB, and gives no report after a wrong word or a turn that never ends.
The two runs with `--verify all` are there to check the answers, and read every byte of every context again.

- **On `turns` the tail is only 6 to 19% shorter than the first version's, and the median is half as long again.** The replayers differ, and how much of the median that explains here was not measured. Resolving is 82 to 90% of the slowest turns' wait in both.
- On the Xeon above, the whole of `turns` gave 0.1.0 a tail of 29 ms, the first version 31 and Mooncake 391. Here the two unchanged systems take 1.8 times that, and we take 1.6 times. That suggests the machine or the shorter trace, but **0.1.0 was not run here**, so a regression is not ruled out.
- Mooncake's tail on `workday` varies by 3.6 times between seeds. The cause was not sought.
- The first 30 s of `workday` may flatter either system. With caps, our whole trace is slower than its start.
- Redis was not run again.

## An eighth of 1,152 hosts leave

`bench/turnover.py` with its defaults, at the same commit and on the same machine, after each seed's replays above. It used the ordinary loopback. Of its 25 s, the retirements are at 4 s and the replacements at 19 s.
**The goal of 250 ms is missed.** Neither run had a failed turn, a wrong block or a takeover.

| seed | `tail_ms` | `p50_ms` | missed | messages a turn | cores: nodes; replayer | the cores' wait for the physical host's, with that seed's replays |
|---|---|---|---|---|---|---|
| 9612 | 6,680 | 409 | 0.0002% | 17.4 | 17.8; 4.0 | 124 s |
| 9613 | 4,396 | 282 | 0.0031% | 17.0 | 18.4; 4.3 | 32 s |

| each second's tail, ms | 0 to 3 | 4 to 15 | 16 | 17 | 18 | 19 | 20 to 23 | 24 |
|---|---|---|---|---|---|---|---|---|
| 9612 | 14 to 76 | 2,073 to 8,322 | 1,108 | 183 | 15 | 4,097 | 465 to 3,122 | 25 |
| 9613 | 11 to 15 | 1,119 to 4,789 | 347 | 15 | 14 | 5,976 | 2,086 to 4,995 | 1,183 |

The fleet is calm again 13 to 14 s after the signal. **Starting 144 replacements is a second stall,** which with seed 9613 had the worst second of all. In both stalls, about 20 to 28 of the machine's cores were busy.
[A partial build](many-hosts-leave.md) had 11.3 s and 11 takeovers, but under a profiler and on another machine, so the difference is no measured gain.
