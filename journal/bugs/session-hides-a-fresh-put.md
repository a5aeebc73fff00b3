# A session with the same prompt hides a put that has just returned (open)

**How it shows.** A session holds two blocks. Another host puts those keys and six more. A search for all eight finds two, for up to a second.

**Found by.** An independent tester of the core.

**Cause.** Only a put's first key has a link. The search passes that key by way of the session, and the next key's hint is still on its way.

**A fix was made, and undone.** A search that had used a session and then stopped counted through the chains from its first key, to find the chunk that covers the missing one.
That cured a plain `resolve`, but another tester showed that it did not cure a turn's. It also made hits in a host's own session wait for a paused host that had put the same keys, on every call. That is worse than a second of misses.

**Test.** `known_issues/session-hides-a-fresh-put.py`.

**Cost.** Those blocks are computed again.
