# A put that overlapped another was not found at once

**How it showed.** One host put a and b, and another put b and c after a. A third missed c for up to a second.

**Found by.** The independent audit of the client.

**Cause.** Only a put's first key has a link. A search that has b from the other put never looks b up, and the hint of c was still on its way.

**Fix, in part.** A put whose `after` is not on its host cannot know where its predecessor ends. It now sends all of its hints straight to their owners, and waits for them.

**Test.** `a_put_that_overlaps_the_one_that_it_follows_is_found_at_once` in `cluster/hints.rs`.

**Cost.** For such a put, a message to each owner of its keys and one more round trip. It waits up to half a second for a silent owner.

**Still open.** A put without `after`, or one whose host has the predecessor from a third put, cannot tell that it is overlapped: `known_issues/overlapping-put-not-found-at-once.py`.
Two complete fixes were weighed and not built. Direct hints for every put are [126,000 messages a second](../chains.md#where-hints-are-kept) at Harbor.
A search could look up the keys with the least hashes among the last 64 that it has passed, and a put announce its own such keys at once. That adds about four lookups and three messages to every turn, and makes a popular prompt's owners hot.
Direct hints for each put that follows nothing known were weighed too. They would pass the script and leave the case of the third put. The first put of every conversation would then wait for all of its keys' owners.
