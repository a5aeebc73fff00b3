# Into the GPU, still without one

**The problem.** A reading of the path against CUDA and the engines found a probable hang at vLLM's start, a copy from Python for each block, and processors that hash every loaded byte.
**Nothing here has run on a GPU.** One was asked for twice, and none could be had. `engines/dma_copy.py` is the test and the measurement.

| change | shown here | unknown |
|---|---|---|
| No registration before the first request, beside the relaxed mode of capture | The worker gives no arena until then | Whether a real capture is safe. The command captures graphs while it registers |
| One `cuMemcpyBatchAsync` for each buffer of 32 MiB | One call on the stand-in, with the arguments of CUDA 13.1's header | Whether the driver takes it for a read-only registration. A refusal falls back to a copy for each stretch |
| Native code finds the stretches | 0.6 µs a block, and it was 10 to 16 without the copies' own calls | |
| The ring checks each 256 KiB and then copies it | 0.19 to 0.22 s/GB, against 0.25 to 0.27 for two passes | Its rate beside a model |
| `check_on_gpu`: the scatter computes XXH3-128 | The node's own digests under Triton's interpreter, for 1, 2, 4 and 8 ranks. It compiles for Hopper with 128 registers, no spill, and accesses of 16 bytes | Its rate, its harm to a model, and real concurrency |

The figures are processor time, in a debug build on a machine at a load of 50, for parts of 256 KiB that lie apart or 268 MB in all. Each is the range of three to five passes.

One vLLM 0.32 on the CPU also ran with `check_on_gpu` under the interpreter. It loaded 192 tokens, missed them once a block had rotted, and hit again, with the same answer each time. No test repeats that.

## A rank's digest

A rank has only its part of a block, so it cannot compute the version. The index already has [a digest for each eighth](checking-a-byte-once.md#leaves).
So a rank of two hashes its part in four pieces, and one of eight in one. One rank alone hashes the whole block, and binds that to its key.
Where the index has no such digests, as with three ranks, the processors check the node's copy, as they did before.

The comparison is in `client::blocks::copies`, and not in Python, so that a mismatch reaches the node and the count of loaded blocks stays true.

**Unchecked bytes reach the pages** before the digests are back. That is safe only because a failed load's pages are given to no request, which ranks that [divide their check](checking-a-byte-once.md#checking-on-load) already rely on.
Hashing the buffer first would keep them out, for a wait on the device in each batch.

## Left out

- The prototype also hashed on the way out, and unpacked bf16. A save is off the first token's path, and the arena holds nothing packed that an engine reads.
- A kernel that reads the arena directly would occupy the GPU's processors for the whole transfer.
- Five public reports say that drivers refuse read-only registration. Registering a writable mapping would get round that, but lets a faulty kernel damage other engines' blocks. Decide that on a GPU.
- SGLang still copies into its own pool in host memory, and the loaders' tensors are not registered.

## A wrong guess

The kernel's tests failed with "cannot call @triton.jit'd outside of a kernel". We blamed PyTorch for importing Triton before the variable was set. It was a pytest plugin of Dynamo's, which imports vLLM for every file.
