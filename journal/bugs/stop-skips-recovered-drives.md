# A clean stop skips drives that work again

**How it showed.** All drives of three hosts give EIO for a second. After 5 s more, all nodes exit on SIGTERM with 0. The sessions from during and after the fault are missed.

**Found by.** An independent tester (a model), on real processes.

**Cause.** `Placer::give` excludes a holder for 10 s after one refusal, and the writer then asks nobody. `Disks::close_after` readmits none, and takes chunks that were given up for written.

**Fix.** A stopping node that has excluded all holders of a group asks them all the same, apart from those that are silent or report failed drives.
Readmitting all at the signal would let one slow holder use up half of the stop's time, while the others suffice.

**Test.** `a_stop_writes_to_drives_that_have_just_refused_a_write`.

**Cost.** A stop can wait for such holders until its deadline.
