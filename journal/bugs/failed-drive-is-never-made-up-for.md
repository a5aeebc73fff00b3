# Fragments on a drive that gave only errors were never made again

**How it showed.** One of five hosts' file systems was shut down, and its node ran on. 45 s later another host was wiped, and 15 of 25 sessions were lost. None was if the first node had been killed too.

**Found by.** An independent tester of the core.

**Cause.** A holder left out of a survey only what was on a drive that hung. An error rightly erases nothing, so every round saw whole stripes.

**Fix.** After an error, a holder reads one page from that drive each second, each time of another record. Five failures in a row make it count as a hung drive does, until a probe succeeds.

**Test.** `a_drive_that_gives_only_errors_is_made_up_for_and_taken_back_once_it_works`.

**Cost.** A small read each second while a drive is in trouble. Each that fails adds to `errors`.

**Limits.** A drive that nobody reads or writes shows no error. A fragment on a bad sector of a drive that otherwise works still counts as present.
