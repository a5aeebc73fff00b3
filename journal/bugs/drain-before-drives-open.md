# A drain returned before its node had opened its drives

**How it showed.** A node that had just restarted was drained at once, with all its fragments still on it.

**Found by.** The independent audit of disks, drains and memory.

**Cause.** It counts no fragments until it has read its files.

**Fix.** `Remains` has `is_opening_drives`, and such a node is not drained.

**Test.** `a_drain_waits_for_drives_that_are_being_opened`.

**Cost.** `Remains` has a new field.
