# Full memory was a miss by keys

**How it showed.** While views pinned a host's memory, a resolve by keys missed blocks that a running host had. Its engine then recomputed them, and put them in vain.

**Cause.** A search took `Full` for any other failure of a fetch, from a chain and from a session.

**Fix.** It tries again for up to 4 s from its last progress, or half of its time, and then answers `Full`, as a session's resolve does.
A search whose own blocks fill the memory or the quota still gets the prefix that fits.

**Test.** `key_searches::pinned_memory_is_no_miss_by_keys`.

**Cost.** A resolve or a stream by keys can now wait for longer, with its prefix pinned, and can fail as `Full`.
