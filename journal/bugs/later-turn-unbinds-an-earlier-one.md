# A later turn unbound an earlier one

**How it showed.** Rank 0 copied a block in one turn. The ranks appended in a later turn of that session, or rank 0 resolved five more. The key was stored anew, and rank 1 got the new version in the first turn.

**Found by.** An independent tester (a model).

**Cause.** A confirmed append made all earlier rounds forget what nobody held, and so did the limit of four filled rounds. The count of searches had covered that, until [turns were left out of it](turn-skews-the-ranks-searches.md).

**Fix.** An append clears only its own round. Rounds beyond the limit put their blocks into one pool, to which a rank that is still in any of them keeps.

**Test.** `later_turns_free_no_rank_of_the_versions_of_an_earlier_one`.

**Cost.** A rank that is five turns behind, or whose turn has fallen back, misses a block of which those turns have lately had two versions. The pool has one entry for each position and key.

**Wrong guesses.** That rounds alone already kept a turn to one version.

**Left.** Only read: a confirmed append still clears its own round, also before its position. A rank that resolves that turn again, after the session was freed and the key stored anew, may get the new version.
