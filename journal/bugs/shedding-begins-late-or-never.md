# Shedding begins late or never (open)

**How it shows.** If the engines are short of processor time too, turns take many seconds before any is shed. `docs/overload.md` says that shedding begins after two seconds.

**Found by.** It was [an admitted fault](../admitted-faults.md).

**Cause.** No node sees enough of its sessions at once to begin, and what waits in an engine's socket is [not seen at all](../sharing-cutoffs.md#left).

**Test.** `known_issues/shedding-begins-late-or-never.py`, which is expected to fail. The nodes and the replayer share one core.
