# Two sets of claims overwrote each other

**How it showed.** A Rust process that could no longer connect had two `Claims`. A prune deleted the version of the first. Python has only one.

**Found by.** By reading. A story then showed it.

**Cause.** Both [borrowed one connection](weights-hang-after-dropping-privileges.md), and the node keeps one set of versions for each connection.

**Fix.** A connection keeps what each has claimed on it, and tells the node all of that.

**Test.** `two_sets_of_claims_that_share_a_connection_keep_their_own_versions`, which failed before.

**Cost.** None.

**Wrong guesses.** None.
