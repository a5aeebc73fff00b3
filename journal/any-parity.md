# More than one fragment of parity

## The problem

With one XOR, two hosts that are lost together cost every session that has fragments on both. `6+2` takes the space of `3+1` and outlasts two.
What is on users' drives must still be read: XOR parity, and mirrors.

## The code

Parity *j* is the sum of data fragment *i* times 2^(*i j*) in GF(2^8), which is ISA-L's Vandermonde matrix. It was chosen for three properties.

- **Its first row is the XOR.** The stored `3+1` and `1+1` are this code already, so there is one decoder and no importer.
- **No row depends on how many there are.** A fragment's name stays one byte, writers with different parity share fragments, and repair adds parity without cutting a chunk anew.
- **A byte depends only on its own offset.** A header is restored from the fragments' starts, and a lost fragment is decoded straight into the reader's buffer.

That matrix is not safe at every size: some choices of fragments are singular from five parity on. So the limit is 12+4, and a test decodes every loss of four in every layout.
Another pins the bytes against a few lines of arithmetic, so a change of library cannot change what is stored.

## The library

GB/s of chunk on one core of an AMD EPYC with GFNI: encoding, and then decoding with as many data fragments lost as there is parity. Each is the best of 60 passes over one
chunk of 4 MiB, so it is in cache. The machine was busy, and a second run was up to 30% slower, in the same order.

| | 3+1 | 6+2 | 8+4 | decoding 64 KiB, 6+2 | |
|---|---|---|---|---|---|
| a plain loop of XOR | 47 | | | | |
| **`rusty_erasure` 0.4** | 68, 68 | 63, 38 | 20, 16 | 20 | Chooses its kernels at run time. No other dependency |
| `rustfs-erasure-codec` 7 | 45, 45 | 23, 25 | 14, 13 | 28 | Brings C and a thread pool. Its default matrix is another |
| `reed-solomon-erasure` 6, in the second run | 33, 31 | 16, 16 | 8, 8 | | Compiles C for Haswell, without a check at run time |
| `reed-solomon-simd` 3 | 29, 4.7 | 18, 3.7 | 12, 2.1 | 0.4 | Made for thousands of fragments. Each decode costs 150 µs before its first byte |

`reed-solomon-simd` was the first guess, as the best known. But reads go to the least busy holders, so decoding is common, and it would have added 0.3 to 0.5 CPU-seconds to a GB.
`reed-solomon-erasure` first measured 0.3 GB/s, while its fork was linked into the same program. The row is from a run without that.

`rusty_erasure` is young. The risk is bounded by the two tests above, by the check of every block that is read, and by its use in one file.

## Fewer hosts or racks than a layout wants

Keeping all the parity would make `8+4` on six hosts `2+4`, at twice the space that was asked for. So a layout keeps its share of parity, rounded up: `4+2` there,
and `6+2` becomes `3+1` on four hosts. A rack may have as many fragments as there is parity, so `6+2` needs four racks, as `3+1` does.

## A wrong guess

Repair was expected to need no change, since it looks again after each fragment that it makes. But the holder of the lowest fragment acts, and after the first
that was often the new holder, which had no round due. So the second loss of two hosts cost the session, in the simulator's first run. One step now makes all that are lost.
