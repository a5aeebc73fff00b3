# A drive that hung while it was being opened kept the others out of use

**How it showed.** A node started while one cache drive did not answer. It used none of its drives, reported no trouble, and could not be drained.

**Found by.** The independent audit of disks, drains and memory, by reading.

**Cause.** Opening waited for every drive.

**Fix.** It waits for a drive only while that ends operations. After 5 s without one it goes on, and the drive counts as failed and hung, so the other hosts make its fragments again.
The 5 s are counted in polls, so a pause of the process is not blamed on the drive. A drive that answers later is taken into use, and what is found on it is confirmed as after a start.
Until then the holder's answers say that it has an unread drive. Without that, what is on the drive was taken for lost, and its sessions were freed for good.

**Test.** `a_session_is_not_taken_for_lost_while_its_drive_has_yet_to_be_opened`, `a_drive_that_hangs_while_it_is_opened_is_done_without_until_it_answers`, and `a_drive_that_hangs_while_it_is_opened_holds_up_no_drain`.

**Cost.** A drive that takes over 5 s to delete a foreign file or to allocate a new one is reported as failed until it is done.
A holder's answer has a new field, and lost sessions may stay listed for as long as such a drive hangs.
