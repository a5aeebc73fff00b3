# A stop gave up while a session was leaving at the full rate

**How it showed.** A session took 14 s to cross the link. Its home exited 8 s after SIGTERM, and half of the session was lost.

**Found by.** An independent tester (a model).

**Cause.** Progress was counted in whole sessions and shards.

**Fix.** While sessions remain, payloads that the node sends count as progress.

**Test.** `a_stop_waits_for_one_long_move` in the stories.

**Cost.** A stop whose sessions nobody takes may last its full 25 s while peers read from it.
