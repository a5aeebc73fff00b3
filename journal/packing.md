# Packing bf16

On a real link the slowest turns wait for bytes, and most of those bytes are bf16 numbers. Their exponents hold under three bits of information in eight.
A lossy code would break the promise of exact blocks, and a slow one would cost more than it saves.

## The code

This is the first one. [A tighter one](fewer-bytes-for-the-tail.md#a-tighter-code) has since taken its place.

Subtract a base from each number, so that the exponents in a window of sixteen leave four bits empty. Put every fourth number into the empty bits of three others.
List the few numbers outside the window in two bytes each. A frame of 8 KiB has its own window, which ends just above the largest of 256 sampled numbers.
A frame whose sample does not suit is stored as it is.

`cargo run --release -p tensorkeel-packing --example pack_files`, on one core of an AMD EPYC with a load average above 100. Packing reads from memory, and unpacking stays in the cache.

| data | ratio | bits in an exponent | an ideal code for exponents | pack, GB/s | unpack, GB/s |
|---|---|---|---|---|---|
| the replayer's distribution | 1.332 | 2.85 | 1.47 | 9.6 | 28 |
| SmolLM2-135M's cache for 2,048 tokens | 1.331 | 2.94 | 1.46 | 9.9 | 27 |
| its weights | 1.324 | 2.63 | 1.51 | 8.3 | 30 |
| that cache and those weights in fp16 | 1, goes raw | 2.94, 2.63 | 1.15, 1.17 | | |
| in fp8 (e4m3) | 1, goes raw | 2.90, 2.63 | 1.16, 1.21 | | |

Those weights were quantised once and converted back to bf16. Sampling 256 KiB takes 3 µs, and told every piece of these files apart correctly.

## Options

| | pack, unpack in GB/s | |
|---|---|---|
| **Plain Rust, compiled a second time for AVX2** | 10.2, 27 | The format needs no shuffle, so there are no intrinsics for it and one source for all processors |
| The same without prefetching | 3.6, 25 | The first version. Sampling jumps about, which defeats the processor's own prefetcher |
| The portable build (SSE2) | 8.5, 16 | What other processors run |
| Compiled for AVX-512 | 6.2, 21 | No gain. Wider rows were not tried, since packing already runs at the speed of a copy from memory |
| zstd on the exponents | 0.55 to pack | A ratio of 1.45. Measured before this work, and too slow |

## When the wire packs

The sender decides, for each chunk. Packing gives up `sendfile`. On `turns` at a quarter of its size with no cap, the nodes took 1.09 cores with `--packing always` and 0.60 with `never`.
They also moved 38% more raw bytes, for spare copies, which leaves about a quarter of a second of processor time for each GB. At 50 Gbit/s that is one and a half cores.

So `auto` packs up to that rate. It goes by `link_rate`, and by the speed that the socket's interface reports. Virtual interfaces report none, and count as slow:
packing in error costs processor time, and not packing in error makes a transfer a third longer. Loopback counts as fast. The threshold is a judgement, and no real fast link was measured.
Timing transfers to decide was set aside, because a link that is busy cannot be told from one that is slow.

Replies on control links, which hold at most a millisecond of bytes, and the copies that save weights stay raw.

## On disk

A chunk is packed whenever its sample says so, whatever the setting. Two hosts that write the same chunk must produce the same fragments, because a reader may mix them.
The write budget is charged the raw size when an append is admitted, and gets the saving back after the write.

## Results

Reduced traces with `contents=bf16`, on the same busy machine. No block was wrong or missed.

| | packed | `--packing never` |
|---|---|---|
| `turns-capped --shrink 8`, tail over floor, seeds 1 to 3 | 1.04, 0.95, 1.07 | 1.45, 1.31, 1.49 |
| its processor time, in cores | 0.79, 0.79, 0.83 | 0.77, 0.74, 0.69 |
| `rollout` to 48 replicas, over the floor | 0.82, 1.01, 0.79, 0.78, 0.97 | 1.11, 1.05 |
| `workday --shrink 8`, seed 1 | tail 590 ms, where `wire_ms` is 772; wear 1.17 | |

The two slow rollouts were not explained. Other work was competing for the processors, and all five ran before the next paragraph's change.

On a quiet machine, five of six runs that followed met their goals: see [the benchmarks](second-round-benchmarks.md#the-wire).

## Wrong guesses

The speed was taken to be the code's own. But with several codegen units and no LTO, as in `make quick`, it packed 0.8 GB/s instead of 14 to 23, and nodes took twice the processor time. The crate is now always one unit.

Feeds of weights first reported their raw bytes to the tracker, which calls a feed slow at 0.6 of the best rate seen. Packed feeds raised that rate by a third,
so a healthy feed of other data would have stood at 0.75. They now report the bytes on the wire. This was found by reading, and never seen to happen.
