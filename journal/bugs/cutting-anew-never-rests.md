# Cutting anew never rested once the drives were full

**How it showed.** One of four hosts was forgotten while the drives were 68% full. Each holder then logged "has moved fragments" every second, and nothing changed.

**Found by.** An independent tester of [a fix that was undone](stripes-stay-wide.md).

**Cause.** A chunk that was cut only in part was cut again, and its first fragment given to a holder that had it. That counted as an arrival, which makes the stripe due at once.

**Fix.** What a repair gives is an arrival only if it was not there. So the pause between such rounds doubles, up to twenty times `repair_after`.

**Test.** `a_repair_that_gives_what_is_there_already_makes_no_stripe_due`.

**Cost.** Room that is freed later is used for cutting anew only after that pause.
