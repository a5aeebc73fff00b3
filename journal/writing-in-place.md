# Engines write in place, not through a staging region

The first part chose a standing writable mapping. [The second](#without-a-writable-mapping) keeps the writing in place, and does without that mapping.

New blocks must get from an engine's buffers into the arena. Up to 64 KiB travel inside the call either way. For more there
are two designs, and both were built. Commit `8e43b29` has both, switched by `TENSORKEEL_STAGING_MIB=64`; `fec3180` removes the loser.

- **In place (kept).** The client reserves room, copies and hashes into it through a writable mapping that it never hands out, and appends.
- **Staging.** Each connection gets 64 MiB of its own, on huge pages, and the arena is sealed with `F_SEAL_FUTURE_WRITE`. The engine
  copies pieces of 2 MiB there, eight at a time. The node copies and hashes each while the next are staged, on its control thread
  up to 256 KiB and on blocking threads beyond. It also takes two round trips, and hashes once.

## Measured

One binary, the variants in alternation, on 32 cores that others kept at a **load average of 25 to 140**. Each cell is the median of the
rounds, with their range. Times are noisy. The CPU figures for large blocks are steady.

Single appends from Rust on three hosts (`examples/local_calls.rs` in `crates/bench` at that commit), four rounds:

| append | p50 in place, µs | p50 staged, µs | CPU in place, engine + node, µs | CPU staged, µs |
|---|---|---|---|---|
| 4 blocks of 32 KiB | 215 (65-282) | 125 (86-329) | 68 + 94 | 53 + 71 |
| 1 block of 2 MiB | 871 (740-951) | 1,134 (1,068-1,177) | 624 + 140 | 498 + 596 |
| 16 blocks of 2 MiB | 2,170 (1,637-2,324) | 3,657 (2,645-6,043) | 8,341 + 170 | 6,215 + 6,099 |

The first row says nothing: a resolve, which is the same code in both, varied from 12 to 71 µs in these runs.

Traces through `tensorkeel bench --threads 4`, seed 1, 8 s on four hosts of 2 GiB. `turns` has 24 sessions of 90 blocks and 409 turns, with
`--spare-copies=never`, because spares come and go with the machine's load and drowned the CPU figures. `coding` has every fourth
recorded session at load 4, 201 turns, and was run before large copies learned to bypass the cache.

| trace | variant | `p50_ms` | `tail_ms` | nodes' cores | engines' cores |
|---|---|---|---|---|---|
| `turns`, 4 rounds | in place | 2.2 (1.7-3.2) | 43 (30-49) | 0.41 (0.40-0.43) | 0.44 |
| | staged | 5.9 (2.3-8.9) | 68 (27-95) | 0.58 (0.54-0.62) | 0.44 |
| `coding`, 5 and 6 rounds | in place | 0.95 (0.89-1.08) | 77 (47-120) | 0.19 (0.09-0.35) | 0.06 |
| | staged | 1.16 (1.07-1.47) | 60 (44-101) | 0.17 (0.11-0.28) | 0.06 |

With ten earlier pairs on `turns`, staging had the slower median turn in 14 pairs of 14, by at least 30%. The tails are two to four turns
each, and do not separate the two: in four of those pairs both had a median of 74 ms. `churn` was not compared, since its 4 KiB
appends never leave the call. No block was wrong, also with `--verify all`.

## Why in place

Staging is a second pass over memory and two more hand-offs between threads for each piece. A large append takes 1.3 to 1.7 times as
long and 1.4 times the CPU. Moving the hash to the node freed nothing measurable in the engines on `turns`. Each
connection would also take 64 MiB, the size of the largest block, from the cache.

**Staging is the safer one, and that is what we give up.** With it, mapping the arena for writing failed with `EPERM`, even for the node's own user. In place, nothing that
the library hands out can write, but a wild pointer or a hostile engine can reach the library's own mapping and change any block on that
node. Transfers, the scrubber and `verify=True` detect that. A plain local hit does not. One node is one trust domain
([docs/security.md](../docs/security.md)), so we took the speed. Engines that distrust each other need a node each.

Not built: staging could fold its two round trips into one, which would save 20 to 100 µs of the 260 to 1,500 that it loses on large appends. A memory
protection key on the writable mapping could stop wild pointers, though not hostile engines, without a copy.

## Without a writable mapping

That mapping was [a bug](bugs/stray-write-changes-another-engines-block.md): one engine's stray pointer gave another a wrong block. The aim was to have nothing writable but the caller's
own reservation, and that only during its copy. Blocks are aligned to 64 bytes, so no mapping can end where a reservation does. Every way therefore uses `pwrite` for the edges at least.

Commit `c069d487` has all the ways side by side (`cargo run --release --example writers BUSY_THREADS [small-pages]`), and `1eda498b` removes them.

| column | is |
|---|---|
| copy | The roofline: `memcpy` into a standing mapping, with no hash |
| standing | The old append |
| protect 4K, 2M | `mprotect` around the copy, for the reservation's whole small or huge pages |
| map 4K, 2M | The same with a new mapping for each copy |
| snapshot | Copy 64 KiB to a buffer, hash that, and `pwrite` it |
| warm | The same with 128 KiB, and the place is prefetched meanwhile, so that the file's lock is held for less time |
| write | `pwrite` 256 KiB from the source, and hash them through the read-only mapping |

The edges in `protect` and `map` were written as in `warm`. Protection keys were not built: these virtual machines have no `pku`, so they could be neither measured nor relied on.

Each cell is the median copy of one append in µs, from a cold source to a cold place, on a quiet virtual machine of 32 cores (AMD EPYC). The first ten rows are medians of three runs, and the others one run.

| append | copy | standing | protect 4K | protect 2M | map 4K | map 2M | snapshot | warm | write |
|---|---|---|---|---|---|---|---|---|---|
| 32 × 4 KiB | 23 | 24 | 89 | 38 | 62 | 40 | 38 | 38 | **32** |
| 16 × 16 KiB | 32 | 39 | 159 | 74 | 83 | 78 | 65 | 74 | **56** |
| 64 × 16 KiB | 121 | 147 | 607 | 292 | 234 | 303 | 255 | 296 | **232** |
| 640 KiB | 66 | 76 | 331 | 165 | 143 | 168 | 157 | 169 | **141** |
| 2 MiB | 215 | 256 | 273 | **260** | 277 | 275 | 505 | 529 | 454 |
| 8 × 640 KiB, 3 threads | 259 | 289 | 637 | **483** | 408 | 446 | 777 | 639 | 1,077 |
| 16 × 2 MiB, 8 threads | 1,378 | 1,255 | 1,455 | **1,337** | 1,221 | 1,113 | 5,031 | 3,687 | 6,884 |
| 32 × 4 KiB, 8 at once | 38 | 36 | 954 | 97 | 893 | 104 | 135 | 109 | **162** |
| 640 KiB, 8 at once | 225 | 178 | 450 | 496 | 1,340 | 482 | 689 | 489 | **975** |
| 2 MiB, 8 at once | 604 | 536 | 738 | **670** | 1,077 | 1,050 | 2,364 | 1,615 | 2,871 |
| beside 22 busy threads: 16 × 16 KiB | 31 | 40 | 254 | 87 | 236 | 87 | 71 | 86 | **60** |
| 2 MiB | 214 | 323 | 479 | **467** | 466 | 460 | 530 | 616 | 439 |
| 16 × 2 MiB, 8 threads | 1,262 | 1,077 | 1,464 | **1,292** | 1,238 | 1,212 | 5,306 | 4,741 | 6,383 |
| 2 MiB, 8 at once | 611 | 553 | 1,188 | **1,338** | 1,472 | 1,465 | 2,165 | 1,882 | 2,484 |
| the same without huge pages: 2 MiB | 278 | 290 | 651 | **645** | 784 | 751 | 638 | 572 | 590 |
| 16 × 2 MiB, 8 threads | 1,412 | 1,223 | 4,098 | **3,610** | 5,045 | 4,319 | 6,895 | 6,103 | 9,188 |

Bold is the column nearest to what was kept.

- **Writing alone does not scale.** The kernel locks a memory file for each write, so all engines of a node share 5 to 9 GB/s. A large append takes three to five times as long. It would have been the simplest way.
- **Small pages are the worst unit.** Opening them splits a huge mapping, or builds 512 entries, under the process's lock. Eight small appends at once took 25 times as long.
- **Whole huge pages are nearly free** in a quiet process. Beside busy threads, closing them interrupts each, which costs 0.15 to 0.2 ms an append.
- **Warming** raised the shared rate by a third, and slowed a lone writer. It needs a buffer and code for one instruction set.

**Kept: `mprotect` for whole huge pages, and `write` for the rest.** `write` is the quickest for a lone small append, which is the usual one: half of `workday`'s have at most 176 KiB.
It is the slowest when many write small appends to one node without a pause. Appends under 2 MiB share about 5 GB/s a node, and `warm` would make that 10.
If that ever binds, align large reservations to huge pages first: most of `8 × 640 KiB`'s loss is its edges.

**A wrong first choice.** `741ede14` made a new mapping for each copy, which the table shows as about equal. On `turns` the engines then took a tenth more processor time, relative to the nodes, in three pairs of three.
On a busy machine, opening and closing took 73 and 101 µs in the median and 3 and 4 ms at the 99th percentile, and populating waited up to 2 ms behind them for the process's lock.
The likely reason why the table hides this is that its threads are pinned and never idle: `munmap` frees page tables, for which the kernel also interrupts idle processors.
So a connection now keeps one read-only mapping between copies, and populates nothing. A copy has it to itself, so one `mprotect` closes any number of ranges. A second copy at the same time makes its own.

**Whole workloads**, alternately with `765fa00e`, on the same machine. These are the first 35 s of `workday` and 20 s of `turns`, with seeds 11 to 13, and the first choice. No turn failed.

| | `765fa00e` | a new mapping for each copy |
|---|---|---|
| `workday`, `tail_ms` | 631, 706, 717 | 646, 592, 693 |
| `workday`, `p50_ms` | 1.34, 2.42, 1.90 | 1.75, 1.88, 1.88 |
| `turns`, `tail_ms` | 55, 55, 52 | 66, 60, 50 |
| `turns`, `p50_ms` | 2.9, 3.6, 3.2 | 4.3, 3.5, 4.3 |
| `turns`, engines' cores over nodes' | 0.45, 0.44, 0.45 | 0.50, 0.48, 0.50 |

`workday` shows no difference, but its runs vary by more than a few percent. Few of its appends have a whole huge page.

**What was kept**, on the first 14 s of `turns` with seeds 21 to 23. One binary ran both alternately: a throwaway switch left the kept mapping writable throughout, as `765fa00e` does.

| | standing | kept |
|---|---|---|
| `tail_ms` | 46.7, 55.8, 55.4 | 46.8, 53.0, 54.3 |
| `p50_ms` | 2.63, 3.05, 2.95 | 2.88, 3.20, 3.20 |
| engines' cores | 0.80, 0.92, 0.95 | 0.84, 0.90, 0.96 |

The tail and the processor time are as before. **The median turn is 0.15 to 0.26 ms slower, or 5 to 10%**, which misses the aim of a few percent. That is about what one interruption of the process's busy threads costs in the first table.
Closing could overlap the commit, but a stored block would then be writable for a moment. A protection key closes without interrupting anybody, so it is the next thing to try on a machine that has them.

**A failed measurement.** The first version of the example did not pin its threads. The scheduler put two that spin on one core, so every row with several threads gave its tick of 8 ms, in every column.
