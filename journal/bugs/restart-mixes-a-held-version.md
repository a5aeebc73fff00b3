# Restart mixes a held version

**How it showed.** If their node restarts between two ranks' calls of one turn, they can get two versions of a replaced block.

**Found by.** An independent tester (a model).

**Cause.** The script's first lines have it.

**Fix.** None yet.

**Test.** `known_issues/restart-mixes-a-held-version.py` is expected to fail.

**Cost.** None.

**Wrong guesses.** None.
