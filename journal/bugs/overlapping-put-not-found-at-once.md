# A put that overlapped another was not found at once

**How it showed.** One host put a and b, and another put b and c after a. A third missed c for up to a second.

**Found by.** The independent audit of the client.

**Cause.** Only a put's first key has a link. A search that has b from the other put never looks b up, and the hint of c was still on its way.

**Fix, in part.** A put whose `after` is not on its host cannot know where its predecessor ends. It now sends all of its hints straight to their owners, and waits for them.

**Test.** `a_put_that_overlaps_the_one_that_it_follows_is_found_at_once` in `cluster/hints.rs`.

**Cost.** For such a put, a message to each owner of its keys and one more round trip. It waits up to half a second for a silent owner.

## Puts that say nothing of what they follow

**Fix.** A *blind* put now sends its hints at once too. That is one which follows nothing known, and whose first key no search on its host has just missed.
Doing so for every put that follows nothing had been turned down, since each conversation's first put would then wait for all owners. But an engine resolves first, and its miss shows that nobody had the key a moment ago.

**Tests.** `a_put_that_begins_within_another_is_found_at_once`, and `a_put_that_follows_its_miss_waits_for_no_owner_of_its_later_keys` for the cost.

## What stayed, and why

An expected put can still be overlapped by a writer that comes between its miss and its commit, or just before. Its later keys are then missed for up to a second. The promise now says so.

No fix of that can leave ordinary turns alone. The writer knows only its own keys, and the reader cannot tell this miss from the one with which every turn ends. They meet only at an owner that one tells and the other asks.
If a put tells the owner of every *n*th key, each search must ask about the last *n* keys that it has passed. For puts of 16 blocks that is four exchanges on each side, where there is one now.

Two complete fixes were weighed and not built. Direct hints for every put are [126,000 messages a second](../chains.md#where-hints-are-kept) at Harbor.
A search could look up the keys with the least hashes among the last 64 that it has passed, and a put announce its own such keys at once. That adds about four lookups and three messages to every turn, and makes a popular prompt's owners hot.

The first of them [was built later](free-removes-overlapped-put.md), at that cost.
