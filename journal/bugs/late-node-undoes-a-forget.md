# A node that started late after a restore undid a forget

**How it showed.** A lost version gave `Unavailable` and was not called lost, although its holders had been forgotten.

**Found by.** An independent tester (a model).

**Cause.** The node listed as absent all whom it had known and who were no members, and a forget left no trace.

**Fix.** A key under `former/` says that a name has been counted in this generation.

**Test.** `a_node_that_starts_late_undoes_no_forget`.

**Cost.** A key for each member from before a restore.
