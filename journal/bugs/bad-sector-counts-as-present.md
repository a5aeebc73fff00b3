# A fragment on a bad sector counted as present

**How it showed.** One sector of a fragment gave EIO, and a read went around it. 25 s later `explain session` said that all four blocks would outlast a host. None did.

**Found by.** It was [an admitted fault](../admitted-faults.md). An independent tester (a model) showed it on real processes.

**Cause.** An error erases nothing, and the probes that follow it read other records, which succeed.

**Fix.** The holder reads the fragment again once its drive has done something else. If that fails too, it reports a loss and leaves the fragment out of surveys, so its group makes it again.
Readers are still offered it, and it is erased only when its replacement has arrived.

**Test.** `a_fragment_on_a_bad_sector_stops_counting_and_is_replaced_but_not_after_an_error_that_passes`.

**Cost.** A second read of each fragment that has failed one. Like any error, its failure keeps writes from that drive for some seconds.

**Wrong guesses.** None. Erasing it at once would be simpler, but errors that pass could then take more fragments than there is parity.

**Limits.** Nothing scrubs the cache, so a bad sector shows only when its fragment is read, as rot does.
