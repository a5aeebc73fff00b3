# 167a1bc2 beside the release before it

**Question.** Is anything over 10% slower than 98f251a8, and what was bought for it?

| workload | the tail, or a rollout's time | the median | the nodes' time a turn |
|---|---|---|---|
| `turns` | **44% to 109% longer** | **4.4 to 4.8 times** | **18% to 25% more** |
| `workday` by keys | 2% shorter to 3% longer | **32% to 55% longer** | 0% to **13%** more |
| `harbor --hosts 50` by keys with disks | 44% to 86% shorter | 25% to 34% shorter | 42% to 48% less |
| `rollout` | 2%, **28%** and 6% longer | | |

What was bought is that [hits are checked on the clock](../bench/README.md#rules), as an engine checks them. That [explains `turns`](#turns), and probably `workday`'s median. The one slow rollout is not traced.
**[`estuary` no longer got through its set-up](#estuary-fails-its-set-up) on one machine,** and the cause is open.

## Method

The two commits ran alternately on 32 virtual cores of an AMD EPYC without AVX-512, which ran nothing else. Each had its own replayer, and both got seeds 11, 12 and 13, in that order in every cell below.
7672f9b3, an earlier commit, had two sittings on fresh machines: `turns`, `harbor` and `rollout`, and then `workday` and Mooncake. 167a1bc2 had one.
None had a warm-up or `--verify all`. No run was dropped, and no block of ours was wrong. No turn failed unless that is said.

    cargo build --release --locked -p tensorkeel --config profile.release.codegen-units=16 \
        --config profile.release.package.tensorkeel-core.codegen-units=1 --config profile.release.debug=false
    bench/generate.py turns --seed 11 | jq -c 'select((.t // 0) < 20)'    # its first 20 s, as in the last round
    bench/generate.py workday --by-keys --seed 11
    bench/generate.py harbor --hosts 50 --by-keys --set host_disk_bytes=33554432 --seed 11
    bench/generate.py rollout --seed 11

Each trace went to `tensorkeel bench TRACE --json`. `harbor` has 50 hosts because 400 [overload 32 cores](threads-of-a-check.md#figures).

**The replayers differ.** That of 98f251a8 hashes no hit, and has no option to. Today's has every loaded block hashed while the next batch arrives, so part of a fetch's time now counts as `check`. Compare the sum of `resolve` and `check`.

## 167a1bc2

No block was missed.

| | 98f251a8 | 167a1bc2 |
|---|---|---|
| `turns`: `tail_ms` | 55, 47, 39 | **114, 68, 66** |
| its `resolve` and `check` | 49, 43, 34 | 71, 54, 51 |
| its `append` | 3.4, 2.8, 2.9 | 26, 7.9, 11 |
| `p50_ms` | 3.6, 3.5, 3.3 | **16.9, 15.4, 15.7** |
| the nodes' ms a turn | 20.2, 18.8, 17.6 | **24.4, 22.2, 21.9** |
| `workday`: `tail_ms` | 408, 415, 412 | 402, 429, 414 |
| `p50_ms` | 4.25, 3.75, 3.55 | **5.63, 5.82, 5.17** |
| the nodes' ms a turn | 37.6, 34.2, 31.5 | 37.7, **38.5**, 34.4 |
| messages a turn | 63 | 40, 40, 41 |
| `harbor`: `tail_ms` | 53, 13.1, 15.5 | 7.7, 7.4, 7.7 |
| `p50_ms` | 2.8, 2.7, 3.2 | 2.1, 2.0, 2.1 |
| the nodes' µs a turn | 3,087; 2,922; 3,296 | 1,782; 1,690; 1,729 |
| messages a turn | 51, 50, 50 | 17 |
| `rollout`: seconds | 11.91, 11.26, 11.45 | 12.11, **14.44**, 12.17 |
| seconds that the cores waited for their host, in all of a seed's runs | 7, 3, 30 | 6, 57, 10 |

The tail of 53 ms was the first run on a cold machine. The slow rollout kept 21 cores busy, and the others 23 to 25, so it may be where the host withheld its time. At the goal of 1.25 floors it would have taken 13.1 s.

Each seed of 167a1bc2 was followed by `agents --by-keys`, with seeds 1 to 3, and by Mooncake on the same 20 s of `turns`.

| | measured | goal |
|---|---|---|
| `agents` by keys: `tail_ms`, with floors of 418, 398 and 405 | 3,524; 2,132; 2,289 | 1,500: **missed** |
| its `p50_ms`; its missed blocks | 192, 116, 131; 1,940, 290, 540 | none missed: **missed** |
| Mooncake's `tail_ms` | 615, 649, 560, which is 5.4, 9.6 and 8.5 times ours | ten times: **missed** |
| its `p50_ms` | 7.4, 8.1, 8.2 | |

### `estuary` fails its set-up

`estuary.py estuary --set real_block_bytes=2097152`, cut to 20 s, was run twice at the end of that sitting. Both times a node gave no answer for 30 s, at sessions 9,802 and 13,557 of 60,000. A build of shortly before had failed likewise on a cold machine.
The cores waited 1,686 s for their host in those five minutes, and 681 s in the earlier sitting. 7672f9b3 had got through it on another machine, with a tail of 14 s.
So the cause may be the machines, or [the cuts of upkeep](cost-of-upkeep.md), or another change since.

167a1bc2 then ran on a machine whose cores hardly waited, between two runs of itself without those cuts. **It got through its set-up,** so the machines are the likelier cause. No turn failed, and no block was missed.

| one run each | `tail_ms` | `p50_ms` | messages a turn | the nodes' µs a turn |
|---|---|---|---|---|
| without the cuts, first on a cold machine | not ended after 125 s | | | |
| 167a1bc2 | **4,519** | 303 | 21.1 | 3,769 |
| without the cuts | 2,511 | 137 | 24.9 | 3,945 |

The cuts save 15% of the messages and 4% of the time. Both runs had 31 of 32 cores busy, so one pair cannot say whether they lengthen the tail. On [separate machines](a-third-fleet.md#once-more-at-167a1bc2) the tails were like the earlier ones or shorter.

## `turns`

This section and the next four are of 7672f9b3. No block was missed.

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
Our guess is that they wait for [the memory](memory-is-the-limit.md) that the checks keep busy.

One pair of runs of a later build, with seed 12, shows that the checks are the cause. As it is, the trace had a tail of 280 ms, a median of 21 and 24.5 ms of the nodes' time a turn.
With `held` on every turn that stays on its host, those were 55, 4 and 19.3, which is about 98f251a8's level.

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
It is not the first such tail: [one of six earlier runs](two-cores.md) of this round had 1,157 ms, and the others 394 to 421. Two repeats of seed 12 on later builds missed nothing, with tails of 412 and 429.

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

## Goals that had no quiet figure

These are single runs of e8f29156, one after another on another such machine, built in the same way. Those with a star are of 167a1bc2, after its sitting. No block was wrong, and no turn failed unless that is said.

| | measured | goal |
|---|---|---|
| `estuary.py losses --seed 11` | 1,112 ms, of which 683 are retries; 82 missed blocks | 700 ms: **missed.** 0.02%: met |
| `estuary.py agents --load 2 --seed 1` | 33 s, of which 26 are queueing. The median is 4.9 s, **292 of 3,874 turns failed,** and 36,737 blocks were missed | three floors, 1,024 ms: **missed** |
| `estuary.py agents --seed 1` with `--secure`* | 12.2 s, of which 10.7 are queueing. The median is 357 ms, and 1,620 blocks were missed | 2.5 floors, 1,060 ms: **missed** |
| `generate.py workday --by-keys --seed 11`, with `--node-arg=--packing=never` | 492 ms, or 1.11 floors, with no miss | 1.3: met |
| its `payload_cores_at_full_size` | 23.9 | 10: **missed** |
| `estuary.py hybrid --seed 11` | 424 ms, with a floor of 460 and no miss | within 5% of small chunks, which were not run |
| `stress.py agents --stalling 3`: turns over 50 ms | 2.8% in the first 5 s, then 1.1% to 1.9% | 4%: met |
| `stress.py agents --by-keys` with two of 24 hosts dead: turns that miss | 0.5% in the first 10 s, then 0.1% to 0.2%. None was shed | 5%: met |
| `stress.py scan`, of a sixth of the drives | no miss, and a tail of 14 ms | too small to tell |
| the same with `--count 2400`, or 1.2 times the drives* | up to 6.4% of the turns in 5 s miss, and 0.5% at the end. The tail is 2,751 ms | no conversation evicted: **missed** |

The dead hosts were `--seconds 60 --step 10 --memory 8 --fault 10:kill:11:600 --fault 10:kill:17:600 --seed 2`.

### Turns of full size

`bench/real_turns.py` has three rounds. The processors lack AVX-512.

| | ms | goal | seconds for each GB, all processes | goal |
|---|---|---|---|---|
| `--blocks 3050`, which is 6.4 GB: held | 6.6, 6.4, 6.6 | 15: met | | |
| loaded at home | 99, 86, 115 | 90: **missed** twice | | |
| on a new host | 236, 249, 272 | 280: met | 0.38, 0.38, 0.42 | 0.38: **at it, and once over** |
| with `--secure`: held | 6.4, 7.2, 6.6 | | | |
| loaded at home | 143, 126, 137 | | | |
| on a new host | 767, 876, 812 | 420: **missed** | 0.98, 1.05, 0.96 | 0.60: **missed** |
| `--blocks 620`: held; loaded at home | 6.7 to 7.3; 40 to 45 | | | |

Mooncake's transfer engine read the same 1.3 GB six times over TCP, in eight pairs of processes on the same cores, and hashed nothing. *Tuned* is with `MOONCAKE_TUNING` of `bench/contenders.py`. Its script is not in `bench/`.

| 1.3 GB to a new host, ms | ours | Mooncake | tuned |
|---|---|---|---|
| with the machine's BBR | 78, 68, 72 | 307, 248, 201, 203, 218, 192 | 268, 193, 198, 204, 181, 174 |
| with cubic* | 63, 69, 67 | | 175, 178, 217, 168, 167, 185 |

Our slowest is over twice as fast as its fastest, which meets the goal. With cubic we took 0.41 to 0.45 s for each GB, and it 1.4 to 1.7.

### Overload

`bench/overload.py` has the nodes on two cores. No turn failed, and turns were normal again within 1.5 s.

| turns a second | offered | good | shed | later turns that miss |
|---|---|---|---|---|
| by keys | 3,440 | 3,440 | 0 | 0 |
| * | 4,438 | 3,746 | 464 | 8% |
| | 10,438 | **1,650** | 8,411 | 32% |
| with sessions* | 5,927 | 5,655 | 193 | 3% |
| | 8,927 | 4,760 | 3,884 | 21% |
| | 26,959 | **3,014** | 22,423 | 36% |

By keys, 2.8 times the best goodput leaves 44% of it, which **misses the goal of 90%** at three times. With sessions, 1.6 times leave 84%, and 4.8 times 53%. The starred rows are of another machine, so those shares are rough.

### Our first version

`bench/BASELINE` replayed the first 20 s of `turns` with seed 11 right after e8f29156, with its own replayer, which checks no hits. It was built in 16 units without LTO. Neither missed a block.

| | `tail_ms` | its `resolve` and `check` | its `append` | `p50_ms` | the nodes' cores | GB sent |
|---|---|---|---|---|---|---|
| 1edd6638 | 54 | 50 | 2.3 | 2.4 | 1.6 | 54 |
| e8f29156 | **99** | 65 | 24 | **16** | 2.3 | 79 |

## Not run

Mooncake on `workday`, `workday` with sessions, the whole 60 s of `turns`, `hybrid` with small chunks, and any run in the build that ships, which has one unit for each crate.
