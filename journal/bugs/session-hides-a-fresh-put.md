# A session with the same prompt hides a put that has just returned

**How it shows.** A session holds two blocks. Another host puts those keys and six more. A search for all eight finds two, for up to a second.

**Found by.** An independent tester of the core.

**Cause.** Only a put's first key has a link. The search passes that key by way of the session, and the next key's hint is still on its way.

**A fix was made, and undone.** A search that had used a session and then stopped counted through the chains from its first key, to find the chunk that covers the missing one.
That cured a plain `resolve`, but another tester showed that it did not cure a turn's. It also made hits in a host's own session wait for a paused host that had put the same keys, on every call. That is worse than a second of misses.

**Fix.** The writer's side was the cheap one. A writer that had resolved first would have found the session, and begun after it. So this put is [blind](overlapping-put-not-found-at-once.md#puts-that-say-nothing-of-what-they-follow), and now sends its hints at once.
A session that appends those keys just after the writer's miss [can still hide it](overlapping-put-not-found-at-once.md#what-stayed-and-why).

**Test.** `a_put_whose_first_keys_a_session_has_is_found_at_once`.
