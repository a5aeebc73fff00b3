# One cache for any number of ranks

A prefiller with two ranks could not feed a decoder with one: the number of ranks was in the namespace, and a rank's part was laid out layer by layer.

| option | why not |
|---|---|
| A key for each head. Not built | As many times the keys and manifests as there are heads |
| The reader rearranges another layout's blocks. Not built | It must know the writer's ranks, and a session could not mix writers |
| **Lay each part out head after head** | |

Ranks' parts lie end to end, so the block is then the same whoever wrote it, and each reader's part is one stretch of it. Only the order of a view's dimensions changes.

A wrong guess about a kernel's pages would give wrong tokens. So it applies only to three kernels whose source was read, and not to quantized caches, drafts or hybrids.
With more ranks than KV heads, ranks repeat each other, and those engines keep a namespace of their own.

`test_two_ranks_and_one_share_a_cache_both_ways` runs both engines on the CPU in float32. Each gives its own cold tokens from the other's 640 cached ones.
The stored numbers are compared too, to within 0.001, since ranks sum in another order. Nothing was run on a GPU, where the gather's cost in this order is not known.
