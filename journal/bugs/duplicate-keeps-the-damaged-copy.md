# Of two copies of a fragment, a start kept the damaged one

**How it showed.** The first of a host's two drives failed, and its fragments were made again on the second. At the next start it answered again, with damaged contents. After one other host's death, 10 of 20 sessions were lost.

**Found by.** An independent tester of [a related fix](duplicate-fragment-drops-a-session.md). It is older than that.

**Cause.** A start kept the copy in the first folder and erased the other, reading neither.

**Fix.** Both stay at first, and a read falls back on the second. In the background, each such record is read, and the other copy is erased once one has proved intact.

**Not chosen.** Reading them during the start. They may fill a whole drive, and that drive has failed before.

**Test.** `of_two_copies_of_a_record_an_intact_one_stays`. The first case now loses no session.

**Cost.** One read of each duplicate. Until then it takes space, so full drives may evict for writes that come meanwhile.

**A regression of that fix.** It kept the copy in the first folder, even if that drive had just hung and the other was sound. Another tester lost sessions when it hung again.
A drive that was late now comes last: `of_two_intact_copies_the_one_on_a_late_drive_goes`.
