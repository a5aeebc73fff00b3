# `doctor` misses a lock from another container

**How it showed.** In a pid namespace of its own, `doctor` exited with 0 for a data directory that a running node had locked. A node with those settings did not start.

**Found by.** It was [an admitted fault](../admitted-faults.md). An independent tester (a model) showed it on real processes.

**Cause.** It looks for the lock in `/proc/locks`, which leaves out those of other pid namespaces.

**Fix.** `doctor` tries a shared lock, and lets go at once. A starting node waits for a shared lock, and still fails at once for another node's. The kernel's list serves only a user who cannot open the file.

**Test.** `a_lock_is_found_that_the_kernel_does_not_list` and `a_node_waits_for_whoever_looks_at_its_lock_and_not_for_another_node`.

**Cost.** None.

**Wrong guesses.** That trying the lock must fail a node which is just starting.
