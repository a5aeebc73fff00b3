# Stripes stay wide while one of four hosts was out

**How it showed.** One of four hosts was drained, killed or restarted without drives. However much later one more host stopped, 3 to 24 of 24 sessions were missed. So it was with a drained rack of three.

**Found by.** An independent tester of the operator's tools.

**Cause.** Holders took the layout that a chunk should have from all members, until one was forgotten. So it stayed 3+1, for which three hosts have no place.

**A fix was tried and undone.** It counted a member as out once it had been stopped, silent, draining or without a working drive for `repair_after`, and cut chunks anew for the others. The script then missed nothing.
But it did nothing on full drives, since cutting anew evicts nothing. And an independent tester of it found that it made plain use worse, where this bug takes the absence of two hosts:

| with that fix | without |
|---|---|
| A drain of drives that were 64% full stalled in 8 of 9 runs, since the narrower chunks took its room. With the default `repair_after` it took 186 s | it ended, in 57 s |
| After one SIGTERM the drives filled up, and the next appends evicted 5 to 8 of 22 to 37 sessions | none was evicted |
| A host that returned meanwhile left chunks in both layouts: over 210 fragments | 160 |

**Left to try.** Count a draining host as out only once it is empty, cut anew only up to a lower mark, and drop a wide fragment whenever narrower ones replace it. The undone commit is "Cut stripes anew once a host has long been drained, away or without drives".

**Test.** `known_issues/stripes-stay-wide.py`, which is expected to fail. Until then, forget a host that is out for long.

**Cost.** None.
