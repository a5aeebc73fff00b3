# Reading ranks mixed versions

**How it showed.** Rank 0 of an adapter that only reads got a block from its session. Another host replaced it. Rank 1's read was rightly cut, but it went on by keys and found the new version.

**Found by.** An independent tester (a model).

**Cause.** `Context.stream` took blocks from a read and then from a search. The node binds positions for the one and keys for the other. A decoder likewise took the longer of what its wait and its turn had found, and ranks could choose differently.

**Fix.** A rank takes all blocks from one source. Its read only brings the session to the host, and one search for the whole prompt gives them. A decoder's rank loads what it finds after its wait.

**Test.** `test_ranks_that_only_read_mix_no_versions` and `test_a_decoders_rank_loads_what_its_turn_has_found_whatever_its_wait_has`, which failed before. One more shows that each block is still found at once.

**Cost.** Such ranks send all keys of the prompt. Where the host keeps no spare copy, they may fetch the session twice. Neither was timed.

**Wrong guesses.** None.
