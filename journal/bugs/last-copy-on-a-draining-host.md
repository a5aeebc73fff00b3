# The last copy of a version stayed alone on a draining host

**How it showed.** Of three hosts, one holder died while the other was drained. The third stayed empty, and the version was lost with the draining host's disk.

**Found by.** An independent tester of the operator's tools.

**Cause.** A repair needed two usable hosts, and a draining one is not usable. Nor is one that has refused an order of its own, as with a failing disk.

**Fix.** If no copy counts and there are no two usable hosts, such a node chooses the one usable host and itself. It takes the usual three steps, so loads find the new copy. It deletes nothing, and its drain still waits.
A node names only itself in this way, and only while it has files. So no record comes to list a node that has said that it is drained.

**Test.** `the_last_copy_on_a_draining_host_is_copied_to_the_only_other_host`, and `a_holder_that_is_passed_over_gives_the_only_usable_host_a_copy_once`.

**Cost.** If the draining node cannot vouch for its own copy, the other host still gets one. That is not listed, so loads do not find it, until the node has verified its files or a second host is there.
