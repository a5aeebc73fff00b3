# Turn skews the ranks searches

**How it showed.** Ranks that make the same turns and searches can get two versions of a block, once their views are released.

**Found by.** An independent tester (a model).

**Cause.** The script's first lines have it.

**Fix.** None yet.

**Test.** `known_issues/turn-skews-the-ranks-searches.py` is expected to fail.

**Cost.** None.

**Wrong guesses.** None.
