# Reading ranks mix versions

**How it showed.** The ranks of an adapter that only reads a session can get two versions of a block that is replaced between their calls.

**Found by.** An independent tester (a model).

**Cause.** The script's first lines have it.

**Fix.** None yet.

**Test.** `known_issues/reading-ranks-mix-versions.py` is expected to fail.

**Cost.** None.

**Wrong guesses.** None.
