# A large put starved while engines kept hitting by keys

**How it showed.** Ten engines held views by keys for 0.3 s each. A put of a ninth of the memory got `Full` for as long as it was repeated.

**Cause.** A resolve whose blocks are all here takes no ticket, so such views could pin everything. A reservation was refused after 200 ms, and what was released meanwhile was pinned again at once.

**Fix.** Admission notes those views, but they keep nobody out: many are of one prompt, and tickets would count it for each. A reservation waits for up to 4 s while recent views and turns in flight cover what it lacks.
The largest of them does not count, since it may be the caller's own. Meanwhile new resolves by keys wait before they pin anything.

**Tests.** `tight_memory::a_large_put_gets_its_memory_while_engines_keep_hitting_by_keys`, and `a_reservation_waits_for_recent_views_and_holds_new_ones_back_until_those_are_old`.

**Cost.** While such a reservation waits, a local hit by keys is delayed by up to 2 s, or a quarter of its timeout. Each view by keys costs an entry in a map.
