# Sessions on disk hid each other

**How it showed.** Eight sessions each had a common prompt and blocks of their own in one chunk, and were evicted to the drives. Three were found by their keys.

**Found by.** The developer who made [sessions on disk findable](session-on-disk-is-not-found-by-keys.md), as a limit of that fix.

**Cause.** A copy lists only the first key of each chunk. So all eight seemed to match as far, and a node proposed three. The searcher too tried only three, of all that the nodes had proposed.

**Fix.** A node reads the manifest of the chunk in which a query parts from a session, if that session could be the best, and keeps the keys' hashes (`prefixes::manifests`). A chunk's id fixes them, so they are never out of date.
A match whose manifest is late or unreadable is marked as a guess. Guesses are ranked apart and tried last. The shard's confirmation and the searcher's comparison are unchanged.

**Test.** `sessions_on_disk_that_part_within_a_chunk_are_all_found` in `cluster/disks/by_keys.rs`.

**Cost.** One more field in a message. A search that needs new manifests waits up to 0.2 s for them, and looks at the node's sessions twice. Each such chunk takes 8 bytes a key and about 150 more, until 15 s after its session has gone.
With 3,000 such sessions on four hosts of a busy machine, 300 searches missed none, and the slowest took 84 ms.

**Limits.** While the manifests take longer than 0.2 s, three guesses are tried, as before. Their reading goes on, so a later search has them. Sessions are ranked by keys only: where more than three on disk have the same keys with other bytes, a search by `versions` may miss.
