# A session with the same prompt hid a put that had just returned

**How it showed.** A session held two blocks. Another host put those keys and six more. A search for all eight found two, for up to a second, in 20 of 20 tries.

**Found by.** An independent tester of the core.

**Cause.** Only a put's first key has a link. The search passed that key by way of the session, and the next key's hint was still on its way.

**Fix.** If a search that has used a session ends at a key of which nothing is known, and its first key has a link, it counts through the chains from the start. The chunk that covers the missing key is then its lead.

**Test.** `a_put_is_found_at_once_although_a_session_has_its_first_keys` in `cluster/hints.rs`.

**Cost.** Only where sessions and puts share a first key: such a search lists those chains, and asks their holders for manifests.

**What is left.** If the put began at a later key that only sessions lead to, it is [found as an overlapped put is](bug-overlapping-put-not-found-at-once.md), within a second.
