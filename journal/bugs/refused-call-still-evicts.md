# A refused append still evicts (open)

**How it shows.** The blocks of a viewed and an idle session alternated in memory, 16 of 1 MiB each. An append of one block of 1 MiB and 20 of 600 KiB got `Full`, and the idle session had lost all 16.

**Found by.** It was [an admitted fault](../admitted-faults.md). An independent tester (a model) showed it on real processes.

**Cause.** [The forecast of holes](refused-block-evicts-everything.md) counts a call's smaller blocks only by their bytes.

**Test.** `known_issues/refused-call-still-evicts.py`, which is expected to fail. If all its blocks have 600 KiB, it gets `Full` and evicts nothing. No fix was tried.
