# A fork that had lost its tail was freed with the blocks that only it still listed

**How it showed.** A session of 20 blocks was forked, the fork got one more, and the parent was freed. A full drive evicted the last three. 130 s later the fork was gone, with the other 18.

**Found by.** An independent tester.

**Cause.** A home that had nothing in memory asked the drives only about the chunks that the fork had appended. Eviction takes those first.

**Fix.** For a named session it also asks about the inherited chunks to which nothing else on that host refers. That was the rule for memory already.

**Not chosen.** Asking about all. A prompt that is in use would [keep all its forks listed](orphan-chains-stay.md).

**Test.** `what_a_fork_has_inherited_is_its_own_once_its_parent_is_gone`. The first case now reads 18 blocks.

**Cost.** A host's only fork of a parent elsewhere stays listed while the drives have the parent's blocks.

**Twins.** Two forks that had both lost all their own blocks were still freed together, with what only they shared. Neither could tell its twin from a parent that is in use. That also happened without drives.
[The owner's collector](../freeing-idle-records.md#forks) has replaced this fix and its test, and tells them apart by their ages.
Its tests are `twin_forks_keep_what_they_share_after_the_drives_have_evicted_their_own_blocks` and `…_after_memory_has_evicted_their_own_blocks`.
