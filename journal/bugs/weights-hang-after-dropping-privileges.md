# A process that had dropped its privileges could not load weights

**How it showed.** It connected as root and changed its user. Sessions worked, and each load timed out.

**Found by.** An independent tester (a model).

**Cause.** A load [claims its version](prune-deletes-copied-weights.md) on a connection of its own, and waited for one that the node's socket no longer allowed.

**Fix.** If that connection cannot be made, claims go over the one that gave the weights.

**Test.** `test_a_process_that_can_no_longer_connect_loads_weights_and_prunes_spare_them`, which failed before.

**Cost.** Such a process keeps that connection and its mapping for as long as the node runs.

**Wrong guesses.** None.
