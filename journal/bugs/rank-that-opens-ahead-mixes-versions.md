# A rank that begins two turns ahead gets its peer another version

**How it showed.** Rank 0 began two turns before rank 1 began the first. After the second turn's append, the ranks of the first got two versions of a block that had been stored anew. In one order of calls this is new since [turns were left out of the count of searches](turn-skews-the-ranks-searches.md).

**Found by.** An independent tester (a model).

**Cause.** Both turns are of one round, and [an append clears its own round](later-turn-unbinds-an-earlier-one.md).

**Fix.** None is kept. Taking that change back would be worse: of random scenes with ranks in step, 38 of 539 mixed versions before it, and none of 448 since.

**Test.** `test_a_rank_that_begins_two_turns_ahead_mixes_no_versions` passes since [ranks name their requests](../ranks-name-their-requests.md).

**Cost.** None.

**Wrong guesses.** Two attempts failed. Leaving a round with several handles as it is made the turn that had appended miss its own blocks.
Splitting the other handles off changed nothing, probably because both turns have one epoch. An append would then have to forget only the keys that it has stored.
