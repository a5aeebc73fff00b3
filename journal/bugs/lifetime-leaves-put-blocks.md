# A lifetime that ended after a restart left what was put for the session

**How it showed.** After a stop of the whole cluster or a kill of its home, a session expired, and the blocks that had been put with `freed_with` were still served.

**Found by.** An independent tester of the core.

**Cause.** When the owner ended a lifetime in place of the home, it ignored the chains that the reply listed.

**Fix.** It frees them, as the home does. That also holds when it frees a session of which nothing is left.

**Test.** `a_lifetime_that_ends_after_a_stop_removes_what_was_put_for_the_session`.

**Cost.** None. If a chain's shard does not answer then, nobody tries again. That is among [the faults that such blocks outlast](free-leaves-fallen-back-blocks.md).
