# Hosts that came and went kept prunes from deleting anything

**How it showed.** A fleet lost a transient host more often than those expired. Versions piled up without a bound, although each step pruned.

**Found by.** An independent tester (a model).

**Cause.** A [horizon](prune-misses-a-brief-return.md) is only an upper bound. Each new silent host kept all older versions again.

**Fix.** A version that is spared for silence gets a reprieve in etcd (`catalog::reprieves`). The next prune writes into it who is still silent, and that list only shrinks. A node that has denied using the version, or is new, must remove the reprieve before it opens it.

**Test.** `hosts_that_fall_silent_later_do_not_keep_what_they_have_disclaimed_or_never_opened` and `a_host_does_not_open_from_memory_what_prunes_no_longer_keep_for_it`, which failed before. `a_host_that_opens_a_spared_version_and_falls_silent_keeps_it` guards the other side.

**Cost.** One more key in each lookup's transaction, and one more read in a prune. A version that prunes would have deleted opens without etcd only where it is in use.

**Wrong guesses.** That a host's earlier denial is enough. It may open the version afterwards, even from memory while it is cut off.
