# After chunks had been cut anew, a restart lost the order of eviction

**How it showed.** One of four hosts was forgotten, and the others were restarted later. Full drives then evicted 2 to 6 of 10 recent sessions while older ones stayed.

**Found by.** An independent tester of [the fix of that order](full-drives-evict-out-of-order.md).

**Cause.** A repair's fragment was labelled with the holder's present age, and a start takes the latest age that it finds for a session. Notes of the references that a repair adds did the same.

**Fix.** Such a label, and every note, has the age of the session's last use. So it also holds after a crash. A fragment that repair adds also inherits when its chunk was last read, which was lost with the fragment that it replaced.

**Test.** `a_holder_that_has_restarted_does_not_take_a_repair_for_a_use` and `a_chunk_that_is_cut_anew_still_counts_as_read`.

**Cost.** None. The format is the same.

**Limits.** The tester's script had [a second cause](moves-renew-sessions-on-disk.md). A session of which repair brings a chunk to a holder that had nothing of that chunk still counted as used there, until [a later fix](repairs-and-drains-lose-the-order-of-eviction.md).
