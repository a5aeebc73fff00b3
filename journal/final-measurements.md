# The second round's last measurements

[The benchmarks](../docs/benchmarks.md) have the figures. This page says where each came from, and what measuring found.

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
