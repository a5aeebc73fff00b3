# One of two hosts serves dropped blocks without a mark

**How it showed.** In a cluster of two, a host that was cut off served dropped blocks as confirmed.

**Found by.** An independent tester (a model).

**Cause.** `Directory::hears_nobody` asks whether the node lacks a backup that it needs, and one of two hosts may be alone.

**Fix.** None yet.

**Test.** `known_issues/lone-host-serves-dropped-blocks-unmarked.py` is expected to fail.

**Cost.** None.

**Wrong guesses.** None.
