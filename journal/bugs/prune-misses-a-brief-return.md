# A prune missed a node's brief return

**How it showed.** A node came back between two prunes, opened a version and fell silent again. The second prune deleted that version.

**Found by.** Not recorded.

**Cause.** The pruning node polled the silent one, and took unanswered polls for proof that it had loaded nothing.

**Fix.** The proof is in etcd (`catalog::horizons`). A prune records the model's generation for each silent member, and a node removes its record before it acts on any reading of the model. Only versions that were saved after a record that still stands can go. The polling is deleted.

**Test.** `a_node_that_was_back_for_a_moment_keeps_what_it_may_have_opened` and `any_node_prunes_what_was_saved_after_another_had_missed_a_host`.

**Cost.** One more key is read in each lookup's transaction. Hosts that are not back since a restore count as silent.

**Wrong guesses.** A prune spared every version while any member was silent. A crashed host then let a training loop fill the disks.
