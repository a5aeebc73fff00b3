# Dropped blocks were served while they waited for the drives

**How it showed.** After a drop, blocks that were still being written were found by key, and a new put of their keys stored nothing.

**Found by.** The independent audit of the client.

**Cause.** The writer's reference, in the chain's name, kept the chunk in the index of keys.

**Fix.** A chunk is [indexed only while a chain lists it](losing-put-exposes-truncated-blocks.md), and a write's reference does not count.

**Test.** `dropped_blocks_are_not_served_while_they_wait_for_the_drives` in `cluster/versions.rs`.

**Cost.** None.
