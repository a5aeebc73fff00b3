# A growth put stripes out of reach, and their sessions were freed

**How it showed.** After 24 hosts had joined 4, half of the sessions on disk were missed. Two minutes later they were freed.

**Found by.** The independent audit of the directory and sessions.

**Cause.** Fragments were sought only on the next 16 members of the ring, and nothing moved when members joined.

**Fix.** Before a chunk is missed or taken for lost, every member is asked. And holders compare where fragments are with where a writer would put them now (`Placement`):
after a start, after a change among the members, when they are given fragments, and every ten minutes. A fragment is copied first. It is erased only once its holder has marked it as leaving and then seen an unmarked one in its place.

**Test.** `what_a_growth_has_put_out_of_reach_is_read_and_is_moved_back_within_it`, and `placements` in `protocol::disk`.

**Cost.** On more than 16 hosts, a real miss on disk asks every member, and waits half a second for one that is silent. With three or more members down, no session is taken for lost.
A join moves about one host's share of fragments, in the background. `Locate` and `Write` each have a new field.
