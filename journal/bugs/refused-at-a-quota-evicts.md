# An append that a quota refused evicted the idle sessions of its namespace

**How it showed.** A pinned session took 10 MiB of a quota of 16 MiB. An append of 8 MiB got `Full`, and all five idle sessions were gone.

**Found by.** An independent tester of the core.

**Cause.** A quota evicted until nothing was left, and only then saw that it was not enough.

**Fix.** It chooses its victims first, and evicts them only if they are enough. It counts them without their padding, as the quota does.

**Test.** `what_a_quota_refuses_evicts_nothing`.

**Cost.** None.
