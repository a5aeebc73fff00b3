# A clean stop lost a session whose blocks another had appended at the same time

**How it showed.** Two sessions appended one prompt at once, and one was freed. After a stop and a start the other had no blocks: 3 to 7 of 40 with two drives a host, and 1 of 40 with one. There was no fault.

**Found by.** An independent tester of the core.

**Cause.** A fragment's label names one session, and the others need notes. Of two writes, the holder took the first to end for the one whose label was on the drive. It may be the other's, so the next life knew only the freed session.

**Fix.** Writes of one fragment that overlap all get notes.

**Test.** `two_sessions_that_write_one_fragment_at_once_both_have_it_after_a_restart`.

**Cost.** One more note for such writes. As for a fork, a crash in the second before the notes are written can still cost that holder's fragment.
