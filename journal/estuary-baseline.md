# The released code on Estuary's workloads

Work towards Estuary needs figures to start from. This entry records them for the released code and for today's.

## Method

- **Old** is 8c60e2a9: the nodes of the release, 765fa00e, with the replayer that can play these workloads. **New** is bb820676.
- Both are release builds with 16 codegen units and no debug information, on a virtual machine of 32 AMD EPYC cores that ran nothing else.
- Each figure is **one run of one seed**, so the spread is unknown, and no difference below is an established gain or loss.
- The sides took turns, old first: `hybrid` and `forks`, then both forms of `losses`, then `archive`. Their traces had equal checksums.

With `TENSORKEEL_BENCH_DATA` set, each run was:

    python3 bench/estuary.py NAME --seed 4711 > trace.jsonl
    timeout 200 target/release/tensorkeel bench trace.jsonl --json

## Results

In all ten runs, `failed_turns` and `wrong_blocks` were 0, no turn was shed or fell back, and there were no incidents. No run used `--verify all`.

| workload | code | `tail_ms` | `p50_ms` | `floor_ms` | `miss_ratio` | `takeovers` | `node_us_per_turn` | `messages_per_turn` | `overhead_bytes_per_block` | `disk_written_bytes` | `payload_cores_at_full_size` |
|---|---|---|---|---|---|---|---|---|---|---|---|
| hybrid | old | 1,074 | 66.5 | 449 | 0 | 0 | 29,846 | 26.2 | 3,177 | 32.81 GB | 24.8 |
| hybrid | new | 1,138 | 57.2 | 449 | 0 | 0 | 31,776 | 26.6 | 2,099 | 32.75 GB | 26.6 |
| forks | old | 701 | 1.11 | 412 | 0 | 0 | 6,947 | 25.6 | 1,067 | 0 | 5.5 |
| forks | new | 681 | 1.04 | 412 | 0 | 0 | 6,604 | 25.8 | 826 | 0 | 5.3 |
| losses | old | 1,400 | 1.56 | 208 | 0.00147 | 24 | 33,996 | 95.5 | 4,396 | 18.94 GB | 49.2 |
| losses | new | 1,471 | 1.78 | 208 | 0.00158 | 24 | 34,778 | 78.4 | 1,494 | 18.67 GB | 53.1 |
| losses by keys | old | 3,451 | 3.07 | 208 | 0.00308 | 24 | 43,394 | 125.9 | 3,978 | 20.07 GB | 59.9 |
| losses by keys | new | 3,942 | 2.83 | 208 | 0.00384 | 24 | 38,014 | 108.5 | 1,570 | 19.88 GB | 55.2 |
| archive | old | 33.9 | 2.23 | 8.2 | 0 | 0 | 5,499 | 25.2 | 177 | 20.74 GB | 189 |
| archive | new, **disturbed** | 961 | 37.2 | 8.2 | 0.00021 | 0 | 12,203 | 28.1 | 148 | 20.69 GB | 388 |

**The new code's `archive` run cannot be compared.** During its 149 s the virtual cores waited 2,082 s for the physical host's, which is 14 of the 32 on average.
In each of the other five turns they waited less than 4 s. A second run of the new code alone, at dae8913c, waited 292 s for its host. It had a tail of 815 ms, a median of 4.2, a miss ratio of 0.0019 and 6,877 µs a turn.
The old code has not been run under such a disturbance, so a regression is not ruled out. The pair was [repeated on later code](#archive-again).

## What differs by more than 10%

| workload | lower in the new code | higher in the new code |
|---|---|---|
| hybrid | overhead by 34%, median by 14% | |
| forks | overhead by 23% | |
| losses | overhead by 66%, messages by 18% | median by 14% |
| losses by keys | overhead by 61%, messages by 14%, nodes' time by 12% | tail by 14%, misses by 24% |
| archive (disturbed) | overhead by 16% | tail 28 times, median 17 times, nodes' time 2.2 times, payload cores 2.1 times, messages by 11%, misses where there were none |

Overhead is lower on every workload, and no tail is more than 3% shorter. These runs do not say which change caused which difference.

## Archive again

One more pair, old first, on one trace of seed 7304. New is now 380d758f, which has [recorded groups and 6+2](drive-groups.md). Neither run had a miss, a failed turn or a wrong block.

| code | `tail_ms` | `p50_ms` | `node_us_per_turn` | `messages_per_turn` | `overhead_bytes_per_block` | `disk_written_bytes` | `disk_read_bytes` | processor time, s | waited for the host, s |
|---|---|---|---|---|---|---|---|---|---|
| old | 33.5 | 2.22 | 5,395 | 29.0 | 174 | 20.6 GB | 3.7 GB | 513 | 21.5 |
| new | 73.2 | 5.37 | 35,478 | 328.1 | 251 | 22.3 GB | 17.6 GB | 1,730 | 115.1 |

**This is a regression.** The new run again waited longer for its host, so the size of the loss in time is uncertain. But waiting is unlikely to explain 11 times the messages and 4.8 times the bytes read:
the far more disturbed run of bb820676 above sent 28.1 messages a turn. The cause therefore probably came after that commit. It has not been traced.
One guess is that the reconciler surveys and reads chunks although no host has failed. [That was right](reconciling-what-changed.md).

## Not measured

- `losses-of-four` was planned, and skipped on both sides for lack of time.
- `training` is refused by the replayer.
- `estuary` does not start on the released code. Neither it nor `estuary-turnover` was run here.
