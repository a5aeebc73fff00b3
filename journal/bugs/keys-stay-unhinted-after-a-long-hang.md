# Keys stayed unfound after drives had hung for long

**How it showed.** The drives hung for 175 s at a start, and then worked. Keys from the middle of a put were still missed 144 s later.

**Found by.** An independent tester of earlier fixes.

**Cause.** Chunks whose keys could not be read were tried four times within 160 s, and then only when the members changed. A drive that opens late changes none.

**Fix.** They are tried every 30 s, and beyond those 160 s for as long as a drive that hangs or a holder that is away may have one of them.

**Test.** `unread_chunks_are_tried_for_as_long_as_they_may_return` checks only the pauses. The whole case takes over three minutes, and was run by hand.

**Cost.** Three more tries, and one every 30 s while such a holder is away.
