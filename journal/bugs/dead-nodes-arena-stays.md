# A dead node's arena stays while an engine is stopped (open)

**How it shows.** A node restarted while one idle engine was stopped. Its whole former arena stayed allocated, although nobody viewed it.

**Found by.** It was [an admitted fault](../admitted-faults.md).

**Cause.** An engine locks the whole arena, and [narrows that](restart-doubles-memory.md) only once it has seen its connection end. A stopped one never does. Only the dead node knew its pins.

**Test.** `known_issues/dead-nodes-arena-stays.py`, which is expected to fail.

**Considered, and not built.** Punching in spite of the lock would zero a stopped engine's views, which is a wrong answer.
An engine could lock only what it views, but that takes a system call for each view, and a lock that comes after the node's death may be too late.
The node could keep its pins in the index, where the other engines would read them. That changes the shared layout, and every pin would have to be written before it is granted.
