# A turn skewed the ranks' searches

**How it showed.** A session was freed between two ranks' turns, so only the second went on by keys. In their next search they got two versions of a block.

**Found by.** An independent tester (a model).

**Cause.** The node counted a turn's searches with all others. But a turn makes none, one or two, by what its handle lists.

**Fix.** A turn's searches bind versions and keep to them, but are not counted. Its rounds keep a turn to one version without any count.

**Test.** `a_turn_that_only_one_rank_continues_by_keys_puts_none_ahead_in_their_searches`, which failed before.

**Cost.** A turn that has fallen back takes another version than the bound one only by keys, and not from a copy of its session.

**Wrong guesses.** That the count did nothing else for turns. It also kept one that had fallen back from taking a version for gone which only its session's copies lacked.
