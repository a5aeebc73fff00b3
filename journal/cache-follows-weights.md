# The cache follows the weights

**Problem.** Two engines shared 640 of 650 tokens, switched to the next published version, and then shared none until they restarted. A bare pause and resume did the same.
That was the price of [an earlier fix](bugs/reloaded-weights-poison-the-cache.md), and it ruled out a training loop. But a block of other weights is a wrong answer, so guessing is no option.

## How an engine knows its weights

| option | why not |
|---|---|
| Trust the path or `weight_version` that the caller names | A reload may fail halfway, on one rank, or cover only some tensors. Trainers also write into the parameters directly |
| Name every namespace by a digest of the parameters | Exact, whatever the path. But all stored caches would be missed, and engines with other numbers of ranks or other kernels could never agree |
| Only updated engines go by that digest | They would not share with a replica that starts on the same version |
| **Our loader gives the name, and a digest ties it to the parameters** | Chosen. The digest is compared only within one process, so it can be quick and keyed |

These were weighed by reasoning, and only the last was built. A load counts only if it gave at least the tensors of the engine's start, since vLLM merely warns of missing ones.
A version whose configuration differs gets a name of its own, because the engine keeps its first one.

**The digest** is a sum of 32-bit words times random 64-bit keys, for each 256 KiB, made on the tensor's device. SHA-256 would need the whole model copied to the host at each step.
The first idea, 64-bit words, is blind to two signs that flip in the top bit of two words. A test has that case. It has not been timed on a GPU.

On the CPU, vLLM packs each linear layer into a function and leaves an empty parameter. A digest of parameters alone would have missed nearly all of the model, so those functions are marked too.

## When it may share again

Knowing the weights is not enough. An engine that keeps pages of the old weights computes new blocks on top of them, which would poison the new namespace. So its own cache must have been emptied, and not used since under other weights.

vLLM empties its cache *before* the update, and has no call that ends one. So every reset, resume and call to the workers only raises a doubt, which is settled before the next step.
That also closes a hole of the earlier fix, where a change in place followed by a plain reset went unseen.

SGLang's ranks are schedulers of their own. They compare their answers at the end of each update, where all are known to be in the same request. A flush is not such a place, so there a rank can only withdraw, and [take the others with it](bugs/sglang-ranks-share-after-anothers-change.md).
Pipeline stages get the request at different times, and so never share again after an update.

## The old version's blocks

Least recent use is not enough. A full node moves idle sessions to other hosts rather than evict them, and lets blocks that were once read outlast new ones, in up to half of its memory.

| option | why not |
|---|---|
| Drop the namespace | Other engines may still serve it, or go back to it |
| Ask all nodes who serves it | At each step every host would ask every other |
| **The engine tells its node, which waits for quiet and then counts the blocks as spares** | Chosen. A mistake costs misses, and only under pressure. A use undoes it |

So a host judges only for itself, and the drives still go by age. The gain was not measured.

**Tests.** `test_vllm_training.py` runs the guide's example, and compares its tokens with a fresh engine's. It and `test_sglang_updates.py` then try a bypass, a part of a model, old pages, and a request across the switch.

**Left.** Updates by NCCL and by IPC, and sleeping with real offloading, need a GPU and were not run.
