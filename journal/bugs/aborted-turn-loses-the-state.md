# An aborted turn loses a hybrid's state

**How it showed.** A hybrid's turn that is aborted in its prefill costs the next turn its whole hit.

**Found by.** It was an admitted fault, which an independent tester (a model) then showed.

**Cause.** The script's first lines have it.

**Fix.** None yet.

**Test.** `known_issues/aborted-turn-loses-the-state.py` is expected to fail.
