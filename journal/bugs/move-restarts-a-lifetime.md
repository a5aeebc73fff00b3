# A move began a lifetime again

**How it showed.** A session had a lifetime of 8 s, and its home was drained after 6 s. It was freed after 15 s.

**Found by.** An independent tester of the core.

**Cause.** The new home counted the move as a use, and was not told for how long the session had been idle.

**Fix.** Once the move is committed, the new home asks the former. That answers only when it has heard of the move, so the answer covers every use that it saw as the home.
A use of the new home's own copy before the move, or any use after it, counts instead if it is later. Whatever is in doubt begins the time again, since to free too soon would lose data:
a former home that is silent, has no copy, or is using it.

The fresh lifetime used to hide two gaps in the [report of views](viewed-session-expires-after-a-move.md). A view that began and ended between two reports is now reported too.
A report that reaches a node which is no longer the home is now repeated to the next.

**Test.** `moves_and_drains_neither_lengthen_nor_shorten_a_lifetime`.

**Cost.** A move of a session with a lifetime takes one more round trip, and up to 2 s more if its former home is silent. The answers about moves have a new format. Each copy has 4 more bytes.
A view that begins on a former home in the last half second of the lifetime may be reported too late.

[Some moves](some-moves-restart-a-lifetime.md) still began the time again after this fix.
