# A read-only drive stayed a holder

**How it showed.** A drive whose writes all failed was chosen to replace a dead host. That host's fragments were never made again, and one more loss cost whole sessions.

**Found by.** An independent tester (a model).

**Cause.** A node reported failed drives only if they hung or failed their probes, and a probe only read.

**Fix.** After a failed write, each probe also writes its page back. A node whose drives have all failed five writes in a row is replaced in its groups until one succeeds. What it has is still read. A drive that could not be opened no longer counts as working.

**Test.** `a_drive_that_has_turned_read_only_takes_nobodys_place_until_it_works_again`.

**Cost.** A page a second is written to a drive in trouble.
