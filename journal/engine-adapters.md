# The engines' adapters

## Promise an engine only what is pinned

vLLM asks its connector how many tokens it can load, allocates for them, and loads later. Whatever dies in between fails the load. An earlier trial had shown what
follows a failed *synchronous* load: vLLM runs the step anyway, and a connector that saves afterwards stores garbage under valid keys.

Two designs were weighed. Only the second was built, so the comparison is reasoned and not measured.

1. The scheduler asks for a prefix length, which moves no payload, and workers fetch after the allocation. But the answer can be outdated, vLLM's count of cached
   tokens is then untrue, and the scheduler's machine must speak for ranks on other machines.
2. **Workers fetch and pin first, and the scheduler promises the least that all hold.** Pins outlive the node, so no fault of the layer can fail a load. The price is a
   round trip through the workers before each request is scheduled, hit or miss, which on a busy engine is a step or two. And blocks are pinned while their request
   queues, so only 16 requests are looked up at a time.

This has since been loosened for long fetches: see [streaming](streaming.md).

Loads are asynchronous too, so a request never runs on pages that are not there. The test of poisoning therefore has to break the copy itself. Its control hides that
failure from vLLM, and does poison the next engine.

Saves hold references of their own on vLLM's pages and start as each block is completed. Saving at the request's end is simpler, but would start just as the answer
sends the agent's next turn to another host, whose `open` fences it off.

Rereading found one more way to poison before any test did: vLLM counts tokens as computed while they are still being loaded, so a request that was preempted and then
aborted during its load would have saved those pages. Only a request that has run saves at its end. No test covers this.

## Time to first token after a change of host

`engines/run engines/first_token.py --rounds 3 --threads 2`: SmolLM2-135M in bfloat16 on the CPU, 4,096 cached tokens (94 MB) and a short new question. One run, contenders
in rotation, on 32 cores whose load average fell from 326 to 96 meanwhile. So the times are noisy and all too long, recomputing perhaps most.

| | median, ms | each round |
|---|---|---|
| recomputing | 13,666 | 9,738, 14,716, 13,666 |
| LMCache, two servers that share files in memory | 944 | 944, 932, 1,256 |
| LMCache, one server for both engines | 907 | 922, 907, 795 |
| tensorkeel, by keys | 214 | 213, 214, 261 |
| tensorkeel, in a session | 204 | 203, 204, 257 |
| the floor: vLLM's own cache, with no change of host | 173 | 176, 173, 156 |

`make bench-llm` on cbbb8a2, five rounds at a load average of about 25, gave medians of 5,693 ms recomputing, 718 and 682 with LMCache, **151 by keys and 142 in a session**, and a floor of 99.
On 2f733d7 and a mostly idle machine they were 6,850, 706 and 741, **178 and 177**, and 83.

With streaming, and with turns from disk: see [the benchmarks](third-round-benchmarks.md#time-to-first-token).

Spare copies were off, so tensorkeel's blocks crossed the loopback on the clock. LMCache's crossed no network, but it ran its path for engines without CUDA, which is not
what it is built for: this says nothing about LMCache on a GPU. A first attempt, with four threads an engine and the first turns one after another, did not finish in five minutes.

## What a namespace knows of the weights

A path or a model's name is no identity, since retraining in place keeps both. Sampling the files would miss a fine-tune of a few layers. So folders are hashed whole, once, and the
hash is remembered by inode, size and time of change. A published version needs no hashing, because its name never means other contents. transformers hands over the model itself, so there
the parameters are hashed. SGLang's LoRA adapters of the command line are hashed too: without that, an adapter that was retrained in place had 640 stale tokens. Where weights change under a running engine, the adapter cannot learn the new identity and leaves the shared cache.

LMCache's keys carry no dtype, and its own benchmark passes an empty layout to lookups, so the layout could not go into the namespace. Each object has a head that states it instead, at
the price of a second round trip.

## DMA

The arena is registered read-only with the CUDA driver, through the mapping that blocks already lie in, so that no write access is needed. This is **not measured**: no GPU could be
had. `engines/dma_copy.py` is the measurement, and has itself never run. The first thing to learn from it is whether the driver accepts a read-only registration of a `memfd`.
One call for all of it has since given way to [parts and a ring](registering-the-arena.md).

## A few large copies

`Pages` made one copy from Python for each block, which on a GPU is one launch each. Now blocks that are neighbours in the node's memory go to a staging buffer in one copy,
and one `index_copy_` takes 32 MiB to its pages. For 256 blocks of 128 KiB that is at most ten operations instead of 256. Reading is one gather and one copy.

On the CPU, where launches cost nothing, the extra pass is a loss. GB/s on one thread, 32 layers, medians of six, on a busy machine:

| block | load, before | load, now | read, before | read, now |
|---|---|---|---|---|
| 128 KiB | 2.2 | 1.7 | 1.0 | 1.0 |
| 512 KiB | 4.1 | 2.4 | 1.1 | 0.9 |
| 2 MiB | 4.9 | 2.6 | 1.1 | 1.0 |

One path was kept all the same, since the CPU's tests are all that the GPU's path has. The gain on a GPU is **not measured**: again none could be had.

## Telling the node what a key follows

vLLM and transformers know a request's whole prefix. The other two tell less than their interfaces suggest, as a record of their calls showed.

- SGLang's `prefix_keys` are complete for a write. For a lookup they lack the last node of its own tree: of 20 pages that it held, it named the first 10. The hashes cannot
  be worked out without the tokens, so such a lookup has a gap.
- LMCache's stores name no parent, so the adapter learns the order from lookups. A first test expected one chain over two turns and found two: LMCache leaves out of a lookup
  what vLLM still holds.

## What went wrong in the tests

- The control for `lmcache bench l2` passed at first for the wrong reason: every store raised, which also counts as a mismatch. It now requires that nothing raised.
- SGLang's test of a dead node hung once in its own clean-up. It restarted a second of three hosts while the first was still dead, and waited for the cluster to be ready, which
  the promises do not offer. It now restarts the dead host first.
