# A holder erased its good copy of a fragment for a rotten one

**How it showed.** A host came back with a file that had rotted. Its stand-in erased the copies that it had been given, and the loss of one more host was a miss.

**Found by.** Not recorded.

**Cause.** A holder took another's word that it had a fragment. That word comes from the index, and rot shows only in a read.
A drain did the same, and an heir acknowledged a handover of what it had already without writing or reading it.
For that reason a drain also stalled for good if its only heir had the fragment on an idle drive whose last write had failed: only an operation that succeeds ends the doubt.

**Fix.** Before a holder erases a fragment for another copy, or for a narrower layout, it has their holders read those. One that is rotten is forgotten there, and then copied anew.
An heir reads what it is handed and has already. That replaces a rotten copy, and clears a drive that works.

**Test.** `a_stand_in_erases_no_copy_for_one_that_has_rotted`, `a_drain_erases_no_copy_for_one_that_has_rotted`, `a_holder_replaces_a_rotten_copy_of_what_it_is_handed`
and `an_idle_drive_whose_last_write_has_failed_takes_over_what_it_can_read`.

**Cost.** One more read of a drive, in the background, for each fragment that moves. The exchange has a new request, `Check`, and a new refusal.
