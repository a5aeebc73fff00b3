# A failed disk had the healthy holders verify their copies for ever

**How it showed.** A holder's file system went read-only, and it was drained. The new holders of 24 MiB then read 192 MiB in 30 s, and 24 records were rewritten.

**Found by.** An independent tester of the operator's tools.

**Cause.** A placement group whose deletion had failed was still a surplus copy at the next tick. Giving one up takes fresh receipts from both holders.

**Fix.** The disk marks it as left over. It is given up again when its turn to be scrubbed comes, still with fresh receipts. If fewer than two copies count, it is used at once as before.

**Test.** `a_copy_that_cannot_be_deleted_is_not_handed_over_again_and_again`.

**Cost.** After a failure that passes, the files stay for up to `scrub_interval`, or until the node restarts.
