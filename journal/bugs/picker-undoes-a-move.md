# The picker follows the move of an unused session

**How it showed.** If a session's name is in two namespaces, a move of the unused one sends a turn to the wrong host.

**Found by.** It was an admitted fault, which an independent tester (a model) then showed.

**Cause.** The script's first lines have it.

**Fix.** None yet.

**Test.** `known_issues/picker-undoes-a-move.py` is expected to fail.
