# A turn that had fallen back was no use of its session

**How it showed.** A session with a lifetime of 25 s was gone 13 s after a turn had resolved it on its healthy home, while its shard was down.

**Found by.** An independent tester (a model).

**Cause.** `StaleReads` changed no copy, not even its time of use. So the home told the shard's owner that the session lay idle.

**Fix.** Such a read counts as a use on its own host, and on the home that it asks.

**Test.** The story `a_turn_that_has_fallen_back_counts_as_a_use`.

**Cost.** None.

**Wrong guesses.** None.
