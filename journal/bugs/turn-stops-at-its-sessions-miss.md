# A turn stops at its session's miss

**How it shows.** A session's home restarts. A turn on another host finds nothing, although all of its keys were put there.

**Found by.** An independent tester (a model).

**Cause.** A turn goes on by keys only if its session has missed nothing.

**A fix was tried, and not kept.** After a miss the turn searched by keys for up to 100 ms. The script passed, and all three campaigns failed with "a turn resolved to other blocks than its session's".
Keys find any version, but where a handle lists a block, a turn must give that very one.

**Left to try.** Take the found blocks only if their versions add up to the id of the lost chunk. Only the node has that id.
