# `doctor` misses a lock from another container (open)

**How it shows.** In a pid namespace of its own, `doctor` exited with 0 for a data directory that a running node had locked. A node with those settings did not start.

**Found by.** It was [an admitted fault](../admitted-faults.md). An independent tester (a model) showed it on real processes.

**Cause.** It looks for the lock in `/proc/locks`, which leaves out those of other pid namespaces.

**Test.** `known_issues/doctor-misses-foreign-lock.py`, which is expected to fail. In the node's namespace, `doctor` fails. No fix was tried.
