# A turn stops at its session's miss

**How it shows.** A session's home restarts. A turn on another host finds nothing, although all of its keys were put there.

**Found by.** An independent tester (a model).

**Cause.** A turn goes on by keys only if its session has missed nothing.

**A fix was tried, and not kept.** After a miss the turn searched by keys for up to 100 ms. The script passed, and all three campaigns failed with "a turn resolved to other blocks than its session's".
Keys find any version, but where a handle lists a block, a turn must give that very one.

**Fix.** After a miss the turn searches by keys again, and then asks its node how many of the found versions add up to the ids of the lost chunks. It takes those, and all that lies beyond the session's end.

**Test.** `a_turn_finds_the_lost_blocks_of_its_session_by_their_keys_but_no_other_version`.

**Cost.** A turn that misses waits up to 100 ms longer.

**What is left.** A part of a chunk cannot be compared with its id, so up to 63 blocks are still missed, and what follows them: `turn-misses-part-of-a-lost-chunk`. That would take each block's version in the directory.
