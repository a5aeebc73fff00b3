# What was on one failed drive of a host with two was never made again

**How it showed.** On four hosts with two drives each, one drive gave only errors, or hung. A minute later another host was killed, and half of the sessions were lost.

**Found by.** An independent tester of the disk tier.

**Cause.** A holder refused every fragment that it had on such a drive, although its other drive worked. No other host could stand in, and stripes narrow only if all of a host's drives are out.

**Fix.** The fragment is written to a drive that works, and then takes the old copy's place, as when a file shrinks. Its references stay. If the write fails, the old copy stays.
Nothing is evicted for it: without room the holder refuses as before, and another host stands in.
At first it did evict. The tester found that this took the parity from other chunks, even beside empty hosts, and that a failed drive passed its probes once it had no record left. A probe now reads the file's first page then.

**Test.** `a_fragment_on_a_failed_drive_is_written_anew_to_one_that_works` and `nothing_is_evicted_to_replace_a_fragment_on_a_failed_drive`.

**Cost.** The host's remaining drives fill up with the repair first, also where another host could have stood in.

**What is left.** If no host can stand in, what does not fit on the remaining drives has no parity until the failed one works again: `known_issues/failed-drive-without-room.py`, which is expected to fail.
The new label names one session, and notes on the failed drive are not written again. After a restart the holder learns of the other sessions from its siblings.

**What a fix could do.** With hosts of size C, the failure and one more loss leave 2.5 C, so nothing helps drives that are over 83% full. The script's 70% would fit only in two layouts:
five sevenths of the chunks as 3+1, and the rest as 2+1 on the sound hosts. A group has one layout, and all of it as 2+1 needs 1.05 C on each. That was not built.

**With recorded groups** the script loses 43 of 66 sessions. The planner could narrow the group into the free space alone, which by count would save about two thirds of the chunks.
That is [the trade that was undone](stripes-stay-wide.md) for a host that is out: the next appends evict for it, and full drives gain nothing. It was not built.
