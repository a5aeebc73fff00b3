# A clean stop skips drives that work again (open)

**How it shows.** All drives of three hosts give EIO for a second. After 5 s more, all nodes exit on SIGTERM with 0. The sessions from during and after the fault are missed.

**Found by.** An independent tester (a model), on real processes.

**Cause.** `Placer::give` excludes a holder for 10 s after one refusal, and the writer then asks nobody. `Disks::close_after` readmits none, and takes chunks that were given up for written.

**Test.** `known_issues/stop-skips-recovered-drives.py`, which is expected to fail. If the stop comes 20 s after the fault, nothing is lost. No fix was tried.
