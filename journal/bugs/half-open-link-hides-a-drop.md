# A host that was back from a cut never learned what it had missed

**How it showed.** After a cut of 13 s, a host without shards served dropped and replaced blocks, and some of its sessions were not found by their keys.

**Found by.** An independent tester (a model).

**Cause.** Owners closed their links after 10 s without an acknowledgement. Its own ends were idle, so it saw no reset, and neither asked nor announced again.

**Fix.** The end that gives a link up dials again until the other knows. A ward that is back in touch also sends on each of its links with owners, which is quicker and works through relays.

**Test.** `a_ward_learns_what_it_has_missed_on_links_that_their_owners_gave_up`.

**Cost.** Up to one connection attempt every 16 s to a dead member from each node whose link with it broke.

**Wrong guesses.** None.
