# A holder vouched for files that were gone

**How it showed.** One holder's folder vanished under its running node. The other exited with 0 on SIGTERM, and the version was lost.

**Found by.** An independent tester (a model).

**Cause.** Nodes answered from their index, and the probe of the disk threw its errors away.

**Fix.** Each answer looks up every file in the file system, and has what is missing mended. A probe that fails does so for the whole disk. A node that stops also has its partners read their copies.

**Test.** `a_holder_does_not_rely_on_files_that_have_just_vanished_or_rotted`, `files_that_vanish_under_a_running_holder_are_made_anew`.

**Cost.** A large holder's stop takes at least 5 s.

**Left.** Wrong bytes that neither the scrubber nor those 5 s have reached are not seen. To read a whole disk would add minutes to every step of a rolling restart.
