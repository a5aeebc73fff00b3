# The ninth holder was never asked

**How it showed.** A session was opened on nine hosts that shed its fetch. All of it was then missed, although its first home had every block.

**Found by.** The independent audit of the directory and sessions.

**Cause.** A fetch asks the first eight holders, and so did each repetition.

**Fix.** After a miss, a copy with more holders asks them all who has the chunk, and fetches from the first that does. That holds for resolves, reads, forks, moves, `prefix_len` and chains. A handoff fetches from its sender first.

**Test.** `the_only_holder_that_has_the_blocks_is_asked_however_many_have_none` in `cluster/holders.rs`.

**Cost.** A miss of a session with over eight holders takes a question to each, and up to half a second more if one is silent. A move that misses asks the directory before it fails.

**Comparisons.** An append over listed blocks, and a fork whose child exists, also asked only eight holders, and were then a `Miss`. They now ask all, if the first fails. `a_repeated_append_is_compared_however_many_holders_have_nothing` shows it.

**Turns that fall back** asked only eight too. They now go on to all that the record lists, four at a time, so their misses take longer. `a_turn_that_fell_back_finds_its_blocks_however_many_holders_have_nothing` shows it.
