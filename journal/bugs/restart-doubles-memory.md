# A restart doubled the host's memory

**How it showed.** With `memory=256MiB`, a host held 512 MiB after a restart while an engine was idle, or had a view of one byte.

**Found by.** The independent audit of the client.

**Cause.** The arena is a memory file, which lasts as long as its last mapping. Nothing freed a part of it.

**Fix.** The engines punch out what none of them views, after a kill as after an exit. They agree by shared locks on the file, which the kernel ends with their holders: see `memory::tenancy`.
The node locks everything, and so does each engine until its connection has ended. A lock is taken only under the node's, so a range that has none can never be viewed again. No clock is involved.

Copying the views into private memory needs no agreement, but would copy shared weights once for each rank. A node that punches as it exits would leave a kill uncured.

**Tests.** `exits::the_memory_of_a_node_that_has_ended_is_freed_apart_from_what_is_viewed` counts the file's blocks, and checks the views' bytes. `tenancy`'s own test has each kind of holder.

**Cost.** A connection keeps one more descriptor, and a copy of each view's spans. One that has ended looks for memory to free once a second, while it lasts.

**What stays.** The parts of the index that were in use. The whole arena, while an engine is stopped or has no `/proc`, since nobody else knows what it views.
A GPU's driver holds the pages that were registered with it, punched or not, until they are unregistered. The vLLM worker [does that as soon as it misses the node](../registering-the-arena.md).
