# Transient hosts that had gone kept aliases from opening without etcd

**How it showed.** Three transient hosts stopped beside three lasting ones. While etcd was down, `latest` was then `Unavailable` everywhere.

**Found by.** An independent tester (a model).

**Cause.** The fix for [stale aliases](loaders-accept-stale-weights.md) needs a majority of a panel, which was filled up with transient and stopped members.

**Fix.** The panel for aliases has neither.

**Test.** `transient_hosts_that_have_vanished_hold_up_no_alias`.

**Cost.** None.

**Wrong guesses.** None.
