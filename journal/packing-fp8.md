# Packing fp8, and packing for less

Most caches are fp8, which went raw. And `auto` packed only up to 50 Gbit/s, so a real host of 200 Gbit/s lost a third of its link.

## A code for fp8

The aim was 1.15 times fewer bytes. These ratios are computed from two million draws, rounded to e4m3, without headers.

| | the replayer's numbers | a plain bell curve |
|---|---|---|
| the entropy of a byte | 1.179 | 1.241 |
| bf16's code for pairs of exponents, at the best offset | 1.149 | 1.192 |
| the same lengths, with exponents ranked for each frame | 1.154 | 1.204 |
| **a Rice code for ranked exponents** | **1.159** | **1.206** |
| the same for 32 symbols, with a bit of mantissa | 1.165 | 1.208 |
| lengths that begin 2, 2, 2 | 1.124 | 1.133 |

Reusing bf16's code would have missed the aim. 32 symbols need a table of twice the size and a larger sample, which eat much of their gain. As built, with headers and a sample of 1,024 numbers, the ratio is **1.155**.
No real fp8 cache was packed. Ranking needs no window, so any scale suits it, and so does e5m2.

Each level of the unary code is one compare and one `vpcompressb` for 64 numbers, and half as many reach the next. AVX2 does that with `pext`, and other processors byte by byte. Those two were tested and not timed.

## What packing costs

One core of a Zen 4 on a busy machine, blocks of 16 KiB, the lower quartile of times. Old and new ran in one process, in turn. With the core's other thread busy, all rates are a third lower.

| GB/s of raw bytes | pack, from memory | pack, in cache | unpack, in cache | unpack, from memory |
|---|---|---|---|---|
| the limit: frames that are only sampled and copied | 16 | 42 | 48 | 16 |
| bf16 before | 7.3 | 9.1 | 11.4 | 4.5 |
| **bf16** | **8.3** | **11.6** | **16.7** | **7.5**, beside a busy thread |
| fp8 | 4.6 | 7.1 | 11.9 | 6.0 |

bf16's format is stored, so it is unchanged. By its loops, a frame of 8 KiB takes about 9,000 instructions to pack, of which half join the codes' bits. So this format will not come near the limit.

- Three of the five levels are sparse, so a group's four words now take one step there. Together with planes that are filled in place, that gave the gains in cache.
- Prefetching the next frame took unpacking from memory from 5.1 to 7.5. A profile of reading back had shown over a third of all time there, because a frame's end is read first.
- Compiling for AVX-512 alone made it slower, 6.2 against 7.1: the compiler used gathers to sort the planes.
- Scratch space on the stack cost small blocks 30%. Each thread now keeps 31 KiB.

## When to pack

A packed fetch costs about 0.3 s of a core for each GB at its dearer end. So packing shortens a transfer only if there is a core for each 3.1 GB/s of the link. `auto` now packs if so many are idle and within `processors`.
Idleness is the sender's, by its load average. A receiver that is short of cores cannot say so yet. [A later rule](cost-of-a-byte.md#when-to-pack) has replaced this.

## On the drives

A reader may mix fragments from two writers of one chunk, and a holder keeps the fragment that it has. Format 9 stored fp8 raw. If such a chunk were computed again and written packed, its stripe could end with some of each and be unreadable.

| option | |
|---|---|
| Never pack fp8 on drives | About half of `workday`'s traffic is to and from them |
| A new family of fragments | Their byte has no room, and every label and plan would change |
| **A flag in the record that founds the cluster** | Upgraded clusters pack fp8 only on the wire |
