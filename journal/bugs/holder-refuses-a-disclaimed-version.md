# A holder refused a version that it had disclaimed

**How it showed.** A holder died, a prune spared an old version for it, and repair made another host a holder. Without etcd, that host refused the version, although it knew it and had it on its disk.

**Found by.** An independent tester (a model), on the day of the [change](turnover-defeats-prunes.md) that caused it.

**Cause.** A lookup removes the node's disclaimer before it returns a version, which takes etcd. The repairer and a repeated publish learned of a version and left the disclaimer standing.

**Fix.** Both remove it as soon as they have learned of the version. Lookups still insist on it, so a prune deletes nothing that is open. If etcd fails between the reading and the removal, the version is refused, as it was a moment before.

**Test.** `a_host_that_becomes_a_holder_of_what_it_has_disclaimed_opens_that_without_etcd` and `a_host_that_publishes_again_what_it_has_disclaimed_opens_that_without_etcd`.

**Cost.** One deletion in etcd. Until the next prune, that host has disclaimed none of the model's versions.

**Wrong guesses.** None.
