# A full drive evicted a session that had just been pinned

**How it showed.** An idle session was pinned, other sessions filled the drive, and all its blocks were missed.

**Found by.** The independent audit of disks, drains and memory.

**Cause.** Holders heard of a pin only in their next sweep, up to 50 s later. After a restart they knew of no pin until the directory had answered.

**Fix.** The home tells the members of the session's stripes before the pin returns. That renews the stamps of the session's references, so a sweep's answer
from before the pin cannot undo it. A holder evicts nothing that an earlier life has left until the directory has answered about it.

**Test.** `a_full_disk_spares_a_session_as_soon_as_it_is_pinned`, and `neither_an_old_answer_nor_a_restart_exposes_a_pinned_session`.

**Cost.** `Locate` has a new field. A pin takes one more round trip, and waits for a silent holder as a read does. Such a holder still hears only in its sweep.
