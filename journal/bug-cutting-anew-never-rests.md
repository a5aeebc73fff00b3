# Cutting anew never rests once the drives are full

**How it showed.** One of four hosts was forgotten while the drives were 68% full. Each holder then logged "has moved fragments" every second, and nothing changed.

**Found by.** An independent tester of [a fix that was undone](bug-stripes-stay-wide.md).

**Cause.** By reading: a chunk that is cut only in part is cut again, and its first fragment is given to a holder that has it. That counts as an arrival, which makes the stripe due at once.

**Fix.** None was tried yet. A fragment that was present should be no arrival.

**Test.** `known_issues/cutting-anew-never-rests.py`, which is expected to fail.

**Cost.** None.
