# A drain dropped what followed a chunk that was only on disk

**How it showed.** A session's first block was only on disk, and its other 24 only in memory. After a drain 18 were missed.

**Found by.** The independent audit of the directory and sessions.

**Cause.** A handoff promised only the resident prefix, here none, and its target stopped waiting at the first absent chunk.

**Fix.** That of [the same bug for chains](drain-leaves-put-blocks-behind.md): a handoff names its holes, and the target must have had every other chunk.

**Test.** `a_drain_hands_over_what_follows_a_chunk_that_is_only_on_disk` in `cluster/holders.rs`.

**Cost.** As there. A handover takes as long as all that is in memory needs to cross, and needs room for it.
