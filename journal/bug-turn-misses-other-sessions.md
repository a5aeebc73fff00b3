# A turn does not look in other sessions once its own has a block (open)

**How it shows.** One session has 100 blocks, and another has the first of them. A turn of the second finds one block, where `cache.resolve` finds all. With an empty session it finds all too. The blocks that it gives are right.

**Found by.** An independent tester of the core.

**Cause.** A turn asks by key only for what follows its session's part. Sessions are found only from their first block, so that search finds nothing but put blocks.

**No fix was tried.** The search would have to carry the whole prompt and a position to start from. Every ordinary turn has keys that nobody has yet, so each would then send its whole context and ask every host that shares its first key.

**Test.** `known_issues/turn-misses-other-sessions.py`.

**Cost.** Those blocks are computed again.
