# 7672f9b3 beside the release before it

**Question.** Is anything over 10% slower than 98f251a8, and what was bought for it?

| workload | the tail, or a rollout's time | the median | the nodes' time a turn |
|---|---|---|---|
| `turns` | **54% to 104% longer** | **4.2 to 4.4 times** | **13% to 18% more** |
| `workday` by keys | 11% and 1% shorter. **Once 84% longer, with misses** | **16% to 31% longer** | 8% less to 2% more |
| `harbor --hosts 50` by keys with disks | 35% to 41% shorter | a quarter shorter | 41% to 43% less |
| `rollout` | 5% to 8% longer | | |

What was bought is that [hits are checked on the clock](../bench/README.md#rules), as an engine checks them. That explains much of `turns`, but [not all](#turns). The misses of `workday` are not explained.

## Method

The two commits ran alternately on 32 virtual cores of an AMD EPYC without AVX-512, which ran nothing else. Each had its own replayer, and both got seeds 11, 12 and 13, in that order in every cell below.
There were two sittings on fresh machines: `turns`, `harbor` and `rollout`, and then `workday` and Mooncake. Neither had a warm-up. No run was dropped, no turn failed, and no block of ours was wrong. None had `--verify all`.

    cargo build --release --locked -p tensorkeel --config profile.release.codegen-units=16 \
        --config profile.release.package.tensorkeel-core.codegen-units=1 --config profile.release.debug=false
    bench/generate.py turns --seed 11 | jq -c 'select((.t // 0) < 20)'    # its first 20 s, as in the last round
    bench/generate.py workday --by-keys --seed 11
    bench/generate.py harbor --hosts 50 --by-keys --set host_disk_bytes=33554432 --seed 11
    bench/generate.py rollout --seed 11

Each trace went to `tensorkeel bench TRACE --json`. `harbor` has 50 hosts because 400 [overload 32 cores](threads-of-a-check.md#figures).

**The replayers differ.** That of 98f251a8 hashes no hit, and has no option to. Today's has every loaded block hashed while the next batch arrives, so part of a fetch's time now counts as `check`. Compare the sum of `resolve` and `check`.

## `turns`

No block was missed.

| | 98f251a8 | 7672f9b3 |
|---|---|---|
| `tail_ms` | 53, 47, 42 | **109, 72, 70** |
| its `queue` | 0.3, 0.1, 0.3 | 16.7, 0.9, 0.5 |
| its `open` | 2.1, 1.4, 1.6 | 7.0, 5.4, 5.3 |
| its `resolve` | 47, 42, 36 | 12, 14, 19 |
| its `check` | 0.6, 0.7, 0.9 | 52, 40, 33 |
| its `append` | 3.2, 3.1, 2.9 | 22, 12, 12 |
| `p50_ms` | 3.6, 3.8, 3.7 | **15.6, 15.7, 15.6** |
| the nodes' ms a turn | 20.4, 19.8, 19.2 | **24.1, 22.9, 21.7** |
| messages a turn | 26, 27, 27 | 22, 21, 22 |
| the replayer's cores | 0.9, 0.9, 0.8 | 5.1, 4.9, 4.6 |
| GB sent | 83, 79, 74 | 80, 79, 73 |

`turns` has no `held`, so every turn checks its whole context. The median one has about 350 MB, which makes 35 GB/s in all. In the second sitting that turn spent 9 to 10 ms on its check, 5 on its append, 2 to 2.5 on opening and under 1 on resolving.

So the check is half of the median, and **the other phases alone take 8.6 ms,** where 98f251a8's whole turn took 3.7 in the first sitting. The nodes also take more time, for fewer messages and no more bytes.
Our guess is that they wait for [the memory](memory-is-the-limit.md) that the checks keep busy. It was not tested. A run of 7672f9b3 with `held` on every turn would tell.

## `workday` by keys

These are whole traces, with floors of 442, 451 and 437 ms.

| | 98f251a8 | 7672f9b3 |
|---|---|---|
| `tail_ms` | 480, 430, 417 | 426, **791**, 411 |
| its `resolve` | 343, 386, 398 | 361, 574, 396 |
| its `check` | 1.6, 1.5, 1.5 | 5.9, 4.3, 5.8 |
| its `append` | 135, 43, 17 | 59, 189, 9 |
| its `recompute` | 0 | 0, 24, 0 |
| missed blocks | 0 | 0, **1,802**, 0 |
| `p50_ms` | 4.9, 4.0, 4.2 | **5.7, 5.3, 4.9** |
| `p99_ms` | 325, 337, 307 | 311, 413, 301 |
| the nodes' ms a turn | 40.5, 36.1, 35.7 | 37.6, 36.9, 32.8 |
| messages a turn | 63 | 41, 42, 41 |
| the replayer's cores | 0.3 | 0.8, 0.7, 0.6 |
| seconds that the cores waited for their host | 68, 2.0, 1.3 | 19, 8.6, 1.2 |

Both sent, wrote and read the same bytes, within 1%. The last row's 19 and 8.6 include the runs beside Mooncake, which followed.

**Seed 12 missed blocks without a fault, and that is not traced.** No call returned an error. All hosts share one virtual drive, so a stall of it is one candidate, and a fault of ours is another.
It is not the first such tail: [one of six earlier runs](two-cores.md) of this round had 1,157 ms, and the others 394 to 421.

The median grew by 0.7 to 1.2 ms. The check is the likely cause, but its phases were not kept.

## `harbor` by keys with disks

No block was missed.

| | 98f251a8 | 7672f9b3 |
|---|---|---|
| `tail_ms` | 13.2, 11.5, 14.0 | 8.1, 7.4, 8.3 |
| its `append` | 8.1, 6.9, 8.7 | 2.8, 2.5, 3.0 |
| `p50_ms` | 3.0, 2.9, 3.0 | 2.2, 2.1, 2.3 |
| the nodes' µs a turn | 3,196; 3,088; 3,239 | 1,874; 1,770; 1,917 |
| messages a turn | 51, 51, 50 | 18 |
| bytes of memory for each block | 419, 418, 419 | 326, 324, 329 |

## `rollout`

The floor is 10.49 s, and no host failed. The nodes kept 23 to 24 cores busy in both, so the machine may set this pace.

| | 98f251a8 | 7672f9b3 |
|---|---|---|
| seconds | 11.71, 11.32, 11.57 | 12.28, 12.18, 12.31 |
| the replayer's cores | 0.2, 0.2, 0.1 | 1.0, 0.9, 1.0 |

## Beside Mooncake

`bench/contenders.py mooncake` replayed the same 20 s of `turns` right after 7672f9b3 had, with seeds 11 and 12. Neither missed a block.

| | 7672f9b3 | Mooncake 0.3.13 | times ahead |
|---|---|---|---|
| `tail_ms` | 121, 184 | 703, 534 | **5.8, 2.9.** The goal is 10 |
| `p50_ms` | 17.6, 19.0 | 7.4, 8.1 | **0.4** |
| our tail's `resolve` and `check` | 79, 117 | | |
| our tail's `append` | 28, 35 | | |

Mooncake's engines keep a free copy of what they last served, and hash nothing. Ours load and check every block of every turn. [Without that check](third-round-benchmarks.md#beside-other-systems) we had been 12 to 19 times ahead.
Our own tail was 1.1 and 2.5 times that of the first sitting, for the same commit and seeds. So compare figures only within a table.

## Not run

Time ran out before a third seed of Mooncake, Mooncake on `workday`, `bench/BASELINE`, `workday` with sessions and the whole 60 s of `turns`.

## Goals that had no quiet figure

These are single runs of e8f29156, one after another on a third such machine, in the same build. No block was wrong, and no turn failed unless that is said.

| | measured | goal |
|---|---|---|
| `estuary.py losses --seed 11` | 1,112 ms, of which 683 are retries; 82 missed blocks | 700 ms: **missed.** 0.02%: met |
| `estuary.py agents --load 2 --seed 1` | 33 s, of which 26 are queueing. The median is 4.9 s, **292 of 3,874 turns failed,** and 36,737 blocks were missed | three floors, 1,024 ms: **missed** |
| `generate.py workday --by-keys --seed 11`, with `--node-arg=--packing=never` | 492 ms, or 1.11 floors, with no miss | 1.3: met |
| its `payload_cores_at_full_size` | 23.9 | 10: **missed** |
| `estuary.py hybrid --seed 11` | 424 ms, with a floor of 460 and no miss | within 5% of small chunks, which were not run |
| `stress.py agents --stalling 3`: turns over 50 ms | 2.8% in the first 5 s, then 1.1% to 1.9% | 4%: met |
| `stress.py agents --by-keys` with two of 24 hosts dead: turns that miss | 0.5% in the first 10 s, then 0.1% to 0.2%. None was shed | 5%: met |
| `stress.py scan`, of a sixth of the drives | no miss, and a tail of 14 ms | none evicted: met, but that is no test of it |

The dead hosts were `--seconds 60 --step 10 --memory 8 --fault 10:kill:11:600 --fault 10:kill:17:600 --seed 2`.
