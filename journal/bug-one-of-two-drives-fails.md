# What was on one failed drive of a host with two was never made again

**How it showed.** On four hosts with two drives each, one drive gave only errors, or hung. A minute later another host was killed, and half of the sessions were lost.

**Found by.** An independent tester of the disk tier.

**Cause.** A holder refused every fragment that it had on such a drive, although its other drive worked. No other host could stand in, and stripes narrow only if all of a host's drives are out.

**Fix.** The fragment is written to a drive that works, and then takes the old copy's place, as when a file shrinks. Its references stay. If the write fails, the old copy stays.

**Test.** `a_fragment_on_a_failed_drive_is_written_anew_to_one_that_works`.

**Cost.** The host's remaining drives take the repair, also where another host could have stood in. If they are full they evict for it.

**What is left.** The new label names one session, and notes on the failed drive are not written again. After a restart the holder learns of the other sessions from its siblings.
