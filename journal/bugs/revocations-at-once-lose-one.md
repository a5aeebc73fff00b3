# Revocations that ran at once were not all on the list

**How it showed.** Four `tensorkeel certs --revoke` ran at once and succeeded. The list had one to three of the certificates.

**Found by.** An independent tester of the operator's tools.

**Cause.** Each read the list, added to it and replaced it, without a lock.

**Fix.** The command locks the authority's directory, also for a renewal, which writes the list to each holder.

**Test.** `revocations_that_run_at_once_are_all_on_every_list`.

**Cost.** None.

**Limits.** Where a directory cannot be locked, as on some network file systems, the commands do not take turns.
