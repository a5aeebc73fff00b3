# A repair without etcd doubles fragments (open)

**How it shows.** Five of seven hosts hold 3+2, and etcd is down. One is paused, a second dies, and the first wakes for a moment and dies too. Of eleven tries, six left chunks without a fragment, and one of those gave a host two.

**Found by.** It was [an admitted fault](../admitted-faults.md).

**Cause.** Probably that each node plans its own stand-ins, in the order in which it has seen the losses.

**Test.** `known_issues/repair-without-etcd-doubles-fragments.py`, which is expected to fail. It is a race, and is tried three times.
