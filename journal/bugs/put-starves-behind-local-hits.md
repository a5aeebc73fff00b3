# A large put starved while engines kept hitting by keys

**How it showed.** Ten engines held views by keys for 0.3 s each. A put of a ninth of the memory got `Full` for as long as it was repeated.

**Found by.** The independent audit of chains and keys.

**Cause.** A resolve whose blocks are all here takes no ticket, so such views could pin everything. A reservation was refused after 200 ms, and what was released meanwhile was pinned again at once.

**Fix.** Admission notes those views, but they keep nobody out: many are of one prompt, and tickets would count it for each. A reservation waits for up to 4 s while recent views and turns in flight cover what it lacks.
The largest of them does not count, since it may be the caller's own. Meanwhile new resolves by keys wait before they pin anything.

**Tests.** `tight_memory::a_large_put_gets_its_memory_while_engines_keep_hitting_by_keys`, and `a_reservation_waits_for_recent_views_and_holds_new_ones_back_until_those_are_old`.

**Cost.** While such a reservation waits, a local hit by keys is delayed by up to 2 s, or a quarter of its timeout. Each view by keys costs an entry in a map.

**A bug of the fix.** A put that could never fit held views back each time that it was repeated, since views of one prompt, or of blocks that stay pinned, count as memory that is coming.
Local hits stood still for 25 s of 30. Now a refusal ends that for 10 s, for reservations that are as large, and they stood still for 3 s of 30. A put that could fit may so go without that help for 10 s.
The test is `a_repeated_reservation_that_views_cannot_satisfy_seldom_holds_them_back`.
