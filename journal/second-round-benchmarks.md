# The second round's earlier benchmarks

These are of builds before the tighter packing (6b77bbd), and before searches by keys were admitted. [The benchmarks](../docs/benchmarks.md) have the present figures.

## A working day

`workday` replays recorded coding agents on 16 hosts, with real pauses and sessions of 2.5 times the memory. Every size and rate is a 128th of a real host's, with links of 200 Gbit/s and two drives.
Each figure is one run, of seeds 1, 2 and 3. The model's tail for reading idle sessions at the link's rate is 772, 643 and 679 ms, and the goal was 1.5 times that.

| | `tail_ms` | `p50_ms` | `miss_ratio` |
|---|---|---|---|
| without disks | 9,148, 8,067, 8,177 | 1.2, 1.2, 3.0 | 0.05 to 0.09 |
| **with [disks](../docs/disks.md)** | **518, 507** | 1.5, 1.4 | 0 |
| by keys, without disks | 8,946, 7,910, 8,039 | 2.0, 2.3, 5.2 | 0.06 to 0.10 |
| **by keys, with disks** | **511, 500** | 3.1, 2.6 | under 0.000001 |
| with disks, at half the size | 519, 466, 527 | | |
| the same by keys | 512, 462, 467 | | |
| with disks, on [16 separate machines](runs-on-separate-machines.md#a-working-day-from-disk) | 589, 538, 583 | 4.8, 4.7, 5.2 | 0 |

The drives took 1.02 times the bytes that were appended. The rows in bold are of a machine of 32 cores, and lack seed 3. The other rows of one machine had 8 cores.

**The drives must keep up.** When two such clusters shared one machine and its one drive, seeds 1 and 3 had tails of 1.3 to 7.1 s, much of it in appends.
Appends now [stop waiting](../docs/overload.md#drives-that-fall-behind) for drives that stay behind. With drives of a seventh of the rate, seed 1 has a median of 3 ms instead of 116, misses 17% instead of 15%, and has a tail of 12 s instead of 14.

## Overload

These are at a quarter of the size, on disturbed machines of 8 cores, one run each of seeds 1, 2 and 3. The goal is no failed turn or takeover, and no call over 5 s. The replayer gives a [fetch limit](../docs/overload.md) of at most 4 s.

| | failed turns | longest call, s | `miss_ratio` | `tail_ms` | without shedding: `tail_ms` | longest call, s |
|---|---|---|---|---|---|---|
| `workday-burst` | 0 | 4.0 | at most 0.001 | 3,604, 1,173, 1,467 | 3,433, 1,433, 1,577 | 6.2 |
| `workday --load 2` | 0 | 4.5 | 0.11 to 0.15 | 11,890, 12,012, 12,132 | 13,184, 9,261, 11,400 | 13.3 |
| `turns --load 10` | 0 | 1.9 | 0 | 939, 222, 171 | | |
| `turns --load 12` | 0 | 4.5 | at most 0.035 | 15,181, 1,234, 10,350 | 8,081, 7,519, 11,224 | 4.5 |
| `workday --load 2 --by-keys`, seed 1: **missed** | 10,540, and 4 takeovers | 25 | 0.48 | 37,718 | 41,885, and 2,166 fail | 30 |

So shedding bounds each call, and does not shorten the tail. Without it `workday --load 2` misses 2%. It is admission that keeps `turns` from failing: before that, a quarter of the turns at load 12 failed.

In the burst the median turn should stay within five times its usual. It went from 1.2, 1.3 and 1.6 ms to **52**, 2.7 and 2.1. Another run of seed 1, on a calmer machine, had 3.0.
Five seconds after the burst it was back to normal in every run. Plain `workday` has tails of 534, 471 and 483 ms there, and no miss.

## Failures and restarts

Each figure is one run, of seeds 1, 2 and 3, at full size on a machine of 32 cores. No turn failed and no block was wrong.

| | `tail_ms` | missed | goal |
|---|---|---|---|
| `workday-faults`: a host killed, one wiped, one paused | 583, 752, 602 | at most 23 blocks | 1,081, 900 and 951 ms, and a `miss_ratio` of 0.002: met |
| the same by keys | 603, 638, 604 | at most 23 blocks | the same: met |
| with a host [destroyed for good](runs-on-separate-machines.md#a-machine-destroyed), on 16 machines | 745, 715, 747 | at most 342 blocks | the same: met |
| `turns-rolling --announce-stops` | 240, 54, 147 | none | 300 ms and no miss: met |
| `turns-rolling`, seed 1 | 1,084 | none | |
| `failover` with disks, on 8 cores | 183, 173, 131 | at most 3 blocks | a `miss_ratio` of 0.0001: met |
| its bystanders' longest wait | 345, 227, 302 | none | 500 ms: met |

With `--announce-stops` the router redirects a host's turns from its SIGTERM until it is ready again. Without, it does so a second after the node has exited, and most of the tail is that second.
`failover` had `--set block_bytes=65536 --set host_memory_bytes=402653184 --set host_disk_bytes=805306368`.

A lost host's fragments are made again in 11 to 18 s. Turns do not notice: at half the size their mean wait meanwhile was 23.4 ms, against 22.9 without faults.

## Keys, and shared contexts

| | seeds 1, 2, 3 | goal |
|---|---|---|
| `turns --by-keys`, `tail_ms` | 195, 115, 101 | 150 above a perfect LRU: met |
| `conversation`, `tail_ms` | 132, 138, 136, with a `hit_ratio` of 0.33 | 10% above the first round's 127, 124 and 134: met on average, and missed by the second seed |
| `harbor --by-keys` | 400 hosts on 32 cores: tails of 1,410 and 5,666 ms with misses, 22 cores and 258 B a block. A third run did not end in 100 s. 100 hosts on 8 cores had no miss | 50 ms and 250 B: **missed** |
| `harbor` with disks | a tail of 13 ms in one run and 179 ms in a disturbed one, and 270 B a block | 25 ms, and 250 B: **missed** |

## The wire

Each figure is one run on a quiet machine of 32 cores. Whole runs of `turns`, `turns-capped` and `rollout` had `processors` at 8, and `samples` had 28. No block was wrong, no turn failed, and only `failover` missed any block.

| | seeds 1, 2, 3 | goal |
|---|---|---|
| `turns` with `processors` at 8, `tail_ms` | 60, 51, 59. With the default of 12, the first 20 s of seed 1 had 49 | a tenth of the best peer's 498: **missed** with 8 |
| its GB sent | 249, 241, 236, against 170, 165, 160 for `bench/BASELINE` | 1.7 times: met |
| its nodes' cores | 1.90, 1.81, 1.82, against 1.66, 1.59, 1.62 | 1.5 times: met |
| on links of 100 Gbit/s, tail over floor | 1.09, on the first 20 s of seed 1 | 1.35: met |
| `turns-capped`, tail over floor | 1.31, 1.27, 1.32 | 1.35: met |
| the same with bf16 | 0.98, 0.91, 1.05 | 1: **missed** by one seed |
| `rollout`, over the floor | 1.06, 1.06, 1.07 | 1.25: met |
| the same with bf16 | 0.84, 0.82, 0.84 | 0.9: met |
| `samples`, tail over floor | 0.83, 0.85, on two seeds | 1.5: met |
| `failover` without disks, `miss_ratio`, mean of four runs on 8 cores | 0.00045, 0.00047, 0.00047 | 0.0005: **missed** by 3 of the 12 runs, at worst with 0.0006 |

The two `turns-capped` ran side by side, on half of the cores each. [On separate machines](runs-on-separate-machines.md#turns-on-capped-links), `samples` meets its goal and the packed `turns-capped` does not.

The default [`processors`](../docs/configuration.md) leaves most of a host to its engines. That costs time only on links faster than 100 Gbit/s: with 28 instead of 12, the tail of `turns` is a quarter shorter.
Eight processes that spin beside the nodes [changed little](a-faster-fetch.md#a-budget-of-processors).
