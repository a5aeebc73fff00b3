# `pin`, `unpin` and `expire` failed once the home had restarted

**How it showed.** After a clean stop and start of the cluster, each gave `Moved` until an engine opened the session.

**Found by.** An independent tester (a model).

**Cause.** Only the home could change a retention, so that it is sure to know.

**Fix.** Any node does it if it has proof that the home is dead. It names the epoch, so it cannot go behind the back of a later home.

**Test.** `a_retention_changes_although_the_home_has_restarted` in the stories.

**Cost.** A change of the protocol.
