# Later reservations took what moves had freed

**How it showed.** A large reservation waited for sessions to move. Small ones took each piece as it came free, and after 4 s the large one evicted only copies although a peer was empty.

**Found by.** The journal already admitted it, in [shedding and admission](../shedding.md). Who first saw it is not recorded.

**Cause.** Later reservations gave way only to one that waited for compaction.

**Fix.** They also give way to a larger one that has waited for a migration for 1 s, as long as sessions are moving. They go on once nothing moves, since their own views may keep sessions here.

**Test.** `later_reservations_leave_what_moves_have_freed`, which had been expected to fail.
The simulator required that no reservation sleeps while it would fit. It now allows that behind an earlier, larger and urgent one that is a second old, and only while the node surveys its peers or moves a session. Its bound on every wait is unchanged.

**Cost.** A small append can wait for up to 3 s behind a large reservation, although memory is free.
