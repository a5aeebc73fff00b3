# A turnover of hosts defeated prunes

**How it showed.** While some host was always waiting to expire, versions piled up, although each step pruned.

**Found by.** An independent tester (a model).

**Cause.** A silent host's [horizon](prune-misses-a-brief-return.md) spares every older version, and overlapping horizons release none.

**Fix.** A prune tells the members which versions it has spared. Each writes to etcd those that it neither uses nor could open from its memory (`catalog::disclaimers`). That record counts for one life of the node, which removes it before any lookup returns one of them. A silent host keeps nothing that it has disclaimed. So a version waits only for hosts that have known it.

**Test.** `a_host_that_falls_silent_later_does_not_keep_what_it_has_disclaimed`, which failed before. Four stories beside it guard the other side: a later open, a repeated publish, a restart, and a version that opens without etcd.

**Cost.** None while all members answer. Otherwise a prune makes one more read and one more round of questions, and each member writes twice when the spared versions change.
A departed host's record stays until a prune of that model next meets a silent host. Only such a prune has records written, and it first deletes those of all that have left. So a model has about as many as there were members at that prune.

**Wrong guesses.** dfc06f20 kept one record for each version, which nodes tracked in several places. It was taken back: a repeated publish skipped the removal, so that a prune deleted open weights. It also had nodes give up versions that they could open without etcd.

**Left,** as `known_issues/brief-hosts-defeat-prunes.py`: a host that vanishes before any prune has asked it has disclaimed nothing.
