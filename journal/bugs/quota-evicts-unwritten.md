# A quota evicted chunks that had yet to be written

**How it showed.** After a burst of appends under a quota of a quarter of the memory, 75 of 96 sessions were whole, although the drives had room. With that much memory and no quota all were.

**Found by.** An independent tester of the core.

**Cause.** A quota never waited, and the throttle of appends begins only at a quarter of the memory. Lowering a quota had the same fault. Chunks that a write was pinning made it answer `Full`.

**Fix.** `Residency::shed` waits for up to 3 s for writes, which stop yielding to turns meanwhile. Once a 16th of the quota has gone unwritten all the same, it waits only where it would otherwise refuse.
The blocks of an append count against the quota while it waits to copy others from its views.

**Test.** `a_quota_waits_for_a_write_rather_than_evict_what_is_unwritten` and its neighbours in `store/memory/quotas.rs`.

**Cost.** A namespace whose quota is full of unwritten chunks appends at the speed of the drives. A quota that is lowered may be exceeded for 3 s.
