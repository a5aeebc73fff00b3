# Lost state hides other keys

**How it showed.** A turn misses keys in its own host's memory if its prompt leaves a chunk that its session has lost.

**Found by.** An independent tester (a model).

**Cause.** The comparison with the session ignores the chunk's first key.

**Fix.** None yet.

**Test.** `known_issues/lost-state-hides-other-keys.py` is expected to fail.

**Cost.** None.

**Wrong guesses.** None.
