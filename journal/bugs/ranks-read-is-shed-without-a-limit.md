# A rank's read is shed without a limit

**How it showed.** Nine reads of contested sessions by ranks were marked `shed`, with no fetch limit and no overload.

**Found by.** The outside checker.

**Cause.** The [rule that keeps ranks to one version](../one-version-for-all-ranks.md) marks its misses as shed. The miss is right, and its mark is not.

**Fix.** None yet.

**Test.** `known_issues/ranks-read-is-shed-without-a-limit.py` is expected to fail.
