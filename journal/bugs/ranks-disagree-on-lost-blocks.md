# Ranks that had found their session's lost blocks could not append

**How it showed.** After the home's restart, both ranks found the blocks on a third host. Every append was then `Unavailable`.

**Found by.** An independent tester (a model).

**Cause.** The fix that finds lost blocks by their keys fetched the chunk for the first rank. The second then had it from the session, and appended from another position.

**Fix.** That fix is taken back for turns with several ranks, which miss those blocks as before. It is listed with `turn-misses-part-of-a-lost-chunk`.

**Test.** `ranks_that_resolve_a_sessions_lost_blocks_one_after_the_other_can_append`.

**Cost.** Those misses.

**Wrong guesses.** None.
