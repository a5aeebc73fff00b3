# An idle drive failed unnoticed

**How it showed.** Every read and write of one drive gave EIO. After 20 s its node counted no failed drive, and another host's death cost 10 of 10 sessions.

**Found by.** It was [an admitted fault](../admitted-faults.md). An independent tester (a model) showed it on real processes.

**Cause.** Only an error started a drive's probes.

**Fix.** A drive with records is probed once it has done nothing for 5 s. A probe that hangs no longer holds up those of the other drives.

**Test.** `a_drive_that_fails_while_nobody_uses_it_is_made_up_for`.

**Cost.** A read of 4 KiB from each idle drive every 5 s. It does not count in the bytes read, or against the rate cap.

**Wrong guesses.** The first version probed busy and empty drives too, which shows nothing new. That shifted the timing in `calm.rs`, whose slow holders are passed over in one seed of ten, and failed its count of such seeds.
