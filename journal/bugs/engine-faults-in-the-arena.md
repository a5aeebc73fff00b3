# After a node's restart, the engine allocated the new arena

**How it showed.** With a stand-in for the driver and an arena of 3 GiB, a vLLM worker allocated 1.7 and 2.7 GiB, and a load of 8 KiB took 3.4 and 4.4 s. Linux charges those pages to the engine's cgroup.

**Found by.** A review against CUDA's documents.

**Cause.** A node serves while it still faults its arena in. The first load registered all of it, and pinning allocates what is missing.

**Fix.** [A thread registers the parts that are backed](../registering-the-arena.md), and unregisters those of a node that has gone. In the same scene the worker allocates nothing, and the load takes under 10 ms.

**Tests.** In `engines/tests/test_dma.py`: only what is backed is registered, a load does not wait for the driver, and a dead node's memory is let go with no load.
