# An append to a fork evicted the fork's own first blocks

**How it showed.** A fork filled three quarters of memory, and its parent was read. An append that should have got `Full` evicted blocks that the two shared.

**Found by.** The independent audit of disks, drains and memory.

**Cause.** A reservation spared the chunks that its session had used last. A chunk remembers only one user.

**Fix.** A claim also names the chunks of its session that others refer to or have used last. Pinning them instead would have kept them from being compacted. Evictions for a quota go by the same claim.

**Test.** `tight_memory::an_append_to_a_fork_evicts_nothing_that_it_shares_with_its_parent`.

**Cost.** Each reservation for a session goes through its list of chunks once.
