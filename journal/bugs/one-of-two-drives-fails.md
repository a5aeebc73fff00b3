# What was on one failed drive of a host with two was never made again

**How it showed.** On four hosts with two drives each, one drive gave only errors, or hung. A minute later another host was killed, and half of the sessions were lost.

**Found by.** An independent tester of the disk tier.

**Cause.** A holder refused every fragment that it had on such a drive, although its other drive worked. No other host could stand in, and stripes narrow only if all of a host's drives are out.

**Fix.** The fragment is written to a drive that works, and then takes the old copy's place, as when a file shrinks. Its references stay. If the write fails, the old copy stays.
Nothing is evicted for it: without room the holder refuses as before, and another host stands in.
At first it did evict. The tester found that this took the parity from other chunks, even beside empty hosts, and that a failed drive passed its probes once it had no record left. A probe now reads the file's first page then.

**Test.** `a_fragment_on_a_failed_drive_is_written_anew_to_one_that_works` and `nothing_is_evicted_to_replace_a_fragment_on_a_failed_drive`.

**Cost.** The host's remaining drives fill up with the repair first, also where another host could have stood in.

The new label names one session, and notes on the failed drive are not written again. After a restart the holder learns of the other sessions from its siblings.

**Without room or a stand-in,** the rest stayed without parity, and one more loss cost 43 of 66 sessions. The group now [narrows](stripes-stay-wide.md) after a sixth of `repair_after`.
Chunks that are whole on the host's other drives stay as they are, which leaves the room to those that lack parity. If that is too little, the idlest sessions are evicted.
The test is `what_was_on_a_failed_drive_gets_its_parity_back_although_its_host_has_no_room`.
