# Fewer bytes for the tail

With disks, `workday` has a tail of about 510 ms, which is what `model.py` gives for bytes that are packed to twelve bits. So it can fall only if the slowest turns need fewer bytes over their link.

Measured figures are of `workday --shrink 2` and seeds 1 to 3, on virtual machines of 8 cores. Both sides of a comparison ran on the same one, in turn. Their hosts withheld up to a fifth of the processor time,
and runs of one build differ by 10%, at times by much more. Bytes do not.

## What the slowest 1% are

| | seed 1 | seed 2 | seed 3 |
|---|---|---|---|
| sessions that change host | 101 | 106 | 112 |
| sessions that come back to theirs, from disk | 40 | 22 | 33 |

Both kinds lack about 5,000 blocks, and wait about as long. On paper, a fifth to a quarter of the tail is waiting for another turn on the same link.

## Options

| | on paper | measured | |
|---|---|---|---|
| **A tighter code for exponents** | 9% | 10% | kept |
| Reading the host's own fragments beside a peer's memory | 5% | 3 to 5%, within the noise | removed |
| Evicting so that no session lacks much | 0 to 10% | | not built |
| Giving a later fetch no lane while an earlier one fills the link | 6 to 9% | none seen | not kept |

### A tighter code

Bits for an exponent, from the histogram of each frame. A number takes eight more.

| | the replayer's numbers | SmolLM2's cache | its weights |
|---|---|---|---|
| a window of sixteen, as before | 4.01 | 4.01 | 4.04 |
| three bits, and four more for the rest | 3.22 | 3.24 | 3.12 |
| **a prefix code for pairs of exponents, in a fixed order** | 2.98 | 3.03 | 2.84 |
| the same with one level less, and a window of fourteen | 3.01 | 3.07 | 2.90 |
| a Rice code for exponents, sorted for each frame | 2.92 | 2.92 | 2.68 |
| entropy | 2.85 | 2.86 | 2.58 |

Pairs need no table and no shuffle: an exponent's lowest bit just stays in the low byte, with the mantissa. Only that code was built.
The first bits of all codes come first, then the second bits, and so on. So one `pext` or `pdep` moves a bit for each of 64 numbers.

| | ratio: the replayer's, the cache, the weights | pack, GB/s a core | unpack |
|---|---|---|---|
| twelve bits, AVX2 | 1.332, 1.331, 1.328 | 17 | 43 |
| **eleven bits, AVX2 and BMI2** | 1.456, 1.447, 1.473 | 8.5 | 12.5 |
| **its portable build, with two tables of 64 KiB** | the same | 2.3 | 2.5 |
| the portable build, moving bits in six steps of shifts | the same | 1.8 | |

Speeds are typical of six machines, on the real cache. fp16 and fp8 still go raw.

**That is the price.** A GB costs 0.12 s more of a processor, for both ends together. To restore from disk at 25 GB/s takes two cores for unpacking, where it took 0.6.
ARM, and AMD before Zen 3, run the portable build, which would take ten. It was timed only on x86. ARM's `bext` and `bdep` could take the tables' place, and were not tried.

| `tail_ms` | twelve bits | eleven bits |
|---|---|---|
| `workday` | 517, 477, 477 | 453, 437, 445 |
| again, on a later commit and busier hosts | 535, 502, 551 | 492, 561, 433 |
| and once more | 510, 519, 520 | 455, 423, 444 |
| by keys | 517, 459, 470 | 477, 419, 420 |
| `workday-faults` | 684, 578, 585 | 572, 538, 545 |
| `turns-capped --shrink 4`, with bf16 | 344, 300, 307 | 296, 261, 337 |
| `samples --shrink 2`, the median of five | 331, 261, 250 | 299, 294, 246 |

On `workday`, traffic fell by 8.5%, and wear from 1.04 to 0.95. The median turn and processor time moved by less than the noise. The run of 337 lost sixteen times as much processor time to its host as its rival.
`samples` gains nothing overall, and why its second seed is slower was not found. `rollout --shrink 4` saturates 8 cores, and took 19, 21 and 20 s against 18, 17 and 21.

### The host's own fragments

Among sixteen hosts, each has a fragment of a quarter of all chunks. Reading those chunks from drives takes a twelfth off the wire, on average. The slowest turns tend to be those for which it is less.
Commit 988bab3 tries it in two ways, for fetches of over 100 ms.

| | `tail_ms` | sent, GB | read from disk, GB |
|---|---|---|---|
| from the peer alone | 466, 423, 745 | 34.4, 25.8, 30.8 | 14.8, 7.8, 11.3 |
| those chunks from drives alone | 466, 396, 557 | 33.5, 25.0, 29.2 | 17.8, 10.6, 14.4 |
| from drives at once, and from the peer last | 445, 411, 598 | 34.2, 25.6, 30.2 | 17.2, 10.0, 13.5 |

The third machine was starved during all three. The gain is small and unproven. It costs a fifth to a third more reading, and chunks no longer arrive in order. It would shrink in a larger cluster, too.

### Evicting for the tail

In the model, a session's last blocks go as usual, and the rest age more slowly. Memory without a limit bounds what any such rule can gain.

| on paper | `tail_ms` | turns that read from disk |
|---|---|---|
| LRU | 485, 438, 436 | 11%, 6%, 8% |
| all but the last 4,000 blocks age at half the rate | 458, 428, 453 | 11%, 6%, 9% |
| all but the last 2,000 age at a quarter | 436, 421, 439 | 14%, 8%, 11% |
| all but the last 2,000 go only when nothing else is left | 823, 639, 725 | 47%, 28%, 32% |
| memory without a limit | 376, 383, 349 | none |

The best rule gains 4% on average and nothing on one seed, for a third more turns that read from disk. Its constants fit one workload, and a wrong choice is far worse than LRU.

### The order of fetches

On paper, serving a link's turns strictly one after another gives 487, 441 and 430 ms, and a lane for each that waits gives 534, 470 and 462. A build that withheld that lane is the first row of the fragments' table.
It was no better than its parent's 453, 437 and 445, and by keys it had 508, 458 and 421 against 477, 419 and 420. Commit 2e1b7ee does much the same, so this one was dropped.

Fetches from peers and from drives still share a link without knowing of each other. On paper, one order for both would gain 2%.
