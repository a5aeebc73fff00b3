# An undo that had failed ended a later drain

**How it showed.** It went through a node that stalled. The host was then drained through another, and took part again when the first resumed.

**Found by.** An independent tester (a model).

**Cause.** The node applied the change to whatever record it found, whenever it ran.

**Fix.** The client first learns the record's revision, and the write holds only for that. Every drain and undo writes the record.

**Test.** `a_late_undo_does_not_end_a_later_drain`.

**Cost.** One more round trip.
