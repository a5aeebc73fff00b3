# A fork that had lost its tail was freed with the blocks that only it still listed

**How it showed.** A session of 20 blocks was forked, the fork got one more, and the parent was freed. A full drive evicted the last three. 130 s later the fork was gone, with the other 18.

**Found by.** An independent tester.

**Cause.** A home that had nothing in memory asked the drives only about the chunks that the fork had appended. Eviction takes those first.

**Fix.** For a named session it also asks about the inherited chunks to which nothing else on that host refers. That was the rule for memory already.

**Not chosen.** Asking about all. A prompt that is in use would [keep all its forks listed](bug-orphan-chains-stay.md).

**Test.** `what_a_fork_has_inherited_is_its_own_once_its_parent_is_gone`. The first case now reads 18 blocks.

**Cost.** A host's only fork of a parent elsewhere stays listed while the drives have the parent's blocks.

**Still open.** Two forks that have both lost all their own blocks are freed together, with what only they share: `known_issues/twin-forks-are-freed.py`. No fix of that was tried.
Neither can tell its twin from a parent that is in use. The case of a dead home [has been fixed](bug-crash-frees-a-fork.md). That of a home which never fetched the blocks could not be shown.
