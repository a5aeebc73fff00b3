# Registering the arena with a GPU

A review read the adapters against CUDA's documents and against reports of other projects. One call, `cuMemHostRegister` of the whole arena inside the first load, had three faults:
it [allocated what the node had not backed](bugs/engine-faults-in-the-arena.md), it [was refused for large arenas](bugs/large-arena-is-not-registered.md),
and it [was refused where read-only memory is not supported](bugs/read-only-registration-is-refused.md). **Nothing here was measured on a GPU.** The driver's limits and costs are the review's.

## The design

`dma.Registrar` is a loop that converges. It wants the backed parts of the layer's current arena registered, and nothing else. Each step registers or unregisters one part.
A load asks only which parts are registered now, and sends the rest through a ring of pinned buffers. So a start, a restart and a refusal are one case, and none is an error.

| question | chosen | rejected |
|---|---|---|
| What has the node backed? | `mincore` of the part, its last page first | `st_blocks` tells only when all is there, which is four minutes for 300 GB. A message from the node would need a protocol for what the kernel knows |
| How large is a part? | 256 MiB, which holds the driver's locks for about 25 ms | 64 GiB, as in vLLM, fails under Linux 6.11 to 6.13, and would hold them for 6 s |
| Where do parts end? | At multiples of that in the address space, so a copy is cut without knowing any registration | At offsets in the arena, which `copy_blocks` does not know |
| A driver without read-only registration | The ring | A writable mapping, which [a stray pointer could use](bugs/stray-write-changes-another-engines-block.md) |
| A node that does not answer | Unregistered like a dead one, a part at a time, so a short stall costs few parts | Telling the two apart, which a timeout cannot |

The public `Registration` still tries one call first. Programs that followed the documents copy a block with `copy_`, and that fails if the block spans two parts.

A node may die between the look at a part and its registration. The engine then allocates that one part, until the next steps unregister it.
A part with a page in swap counts as not backed, and its loads take the ring.

## Copies

A load had one buffer and one stream, so each copy waited for the scatter before it. It now has two buffers, a stream for the bus and one for kernels, both of high priority.
Only the scatter waits for the model's last step, so the first 64 MiB cross the bus meanwhile. A stream for each buffer would need no events, but two copies that share the bus end together, and both would then scatter while it idles.

A save now reads its next 32 MiB while it appends the last. That hides the bus, but the append's copy and hash, measured earlier at 4.2 to 5.2 GB/s, remain its limit. Four requests save at once.

## The stand-in

`engines/tests/strict_cuda.py` runs queued work only when somebody waits for it, so a missing wait gives wrong bytes each time, and not by luck.
Eight faults were put into the code, one at a time, and the tests caught each: three missing waits, an uncut copy, unregistering under a load, and three ways to register what is not backed.

## Not done

- **Blocks outermost** would make the scatter unnecessary. It changes every namespace and the attention kernels' strides, and what it gains beside an overlapped scatter can be told only on a GPU.
- **A lookup still takes up to three of vLLM's steps**, because its order and its answer travel with them. A lookup by keys in the scheduler would answer a miss sooner, but adds a search to each request, and misses what only the session knows.
  The better way is a channel between scheduler and workers that does not wait for steps, [which came later](lookups-between-steps.md).
