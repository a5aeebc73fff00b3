# A drain left the last copy behind if that was a spare

**How it showed.** A host had read a session or a prompt. The home died, or evicted it. The reader was drained and stopped, and all of it was missed.

**Found by.** The independent audit of known defects and the checkers' excuses, by reading.

**Cause.** A drain took every spare for a duplicate.

**Fix.** It asks a few holders that stay, and then the home, whether one has each chunk that the spare has only in memory. If none does, the spare is handed over like a former home's copy. It is a spare on its next host too.

**Test.** `a_drain_hands_over_a_spare_that_is_the_last_copy` in `cluster/holders.rs`.

**Cost.** A question for each spare. A drain of a full cluster also waits for room for those that are handed over.

**Later.** A chunk that was meant for disk passed for being there, so such a spare was still left behind if its fragments were lost or never written.
The drives are now asked, which costs a search for each spare. The test is `a_drain_hands_over_a_spare_whose_fragments_are_lost`.
