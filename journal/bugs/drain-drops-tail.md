# A drain dropped a tail that was only in memory

**How it showed.** A move had evicted a session's head, which was on disk, and the write budget had left its tail out. After a drain or a SIGTERM most of the tail was missed.

**Found by.** The independent audit of disks, drains and memory.

**Cause.** A handoff promised only the resident prefix, here none, and its target stopped waiting at the first absent chunk.

**Fix.** That of [the same bug for chains](drain-leaves-put-blocks-behind.md): a handoff names its holes, and the target must have had every other chunk.

**Test.** `a_drain_hands_over_what_follows_a_chunk_that_is_only_on_disk` in `cluster/holders.rs`.

**Cost.** As there. A handover takes as long as all that is in memory needs to cross, and needs room for it.
