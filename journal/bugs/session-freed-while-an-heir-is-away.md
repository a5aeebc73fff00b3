# A session could be freed while the heir of its fragments was away

**How it showed.** By reading. With two of four hosts drained, one host has up to three fragments of a chunk. While it was away, the chunk passed for lost, and an idle session would be freed.
The same went for a chunk that was written on two hosts before a growth, while both were away.

**Found by.** Reading the code. Who read it is not recorded.

**Cause.** Each member that had not answered was taken to have one fragment at most.

**Fix.** It may have those of the drained members too. And nothing passes for lost while two of a stripe's members are away.

**Test.** `one_who_is_away_may_have_the_fragments_of_drained_members_too` and `two_who_are_away_may_have_all_of_a_chunk_from_before_a_growth`.

**Cost.** While two of a stripe's members are away, or one is and others are drained, sessions of which nothing is left stay listed. `tensorkeel forget` ends that.
