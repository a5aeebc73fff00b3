# Full memory was a miss by keys

**How it showed.** While views pinned a host's memory, a resolve by keys missed blocks that a running host had. Its engine then recomputed them, and put them in vain.

**Found by.** The independent audit of chains and keys.

**Cause.** A search took `Full` for any other failure of a fetch, from a chain and from a session.

**Fix.** It tries again for up to 4 s from its last progress, or half of its time, and then answers `Full`, as a session's resolve does.
A search whose own blocks fill the memory or the quota still gets the prefix that fits.

**Test.** `key_searches::pinned_memory_is_no_miss_by_keys`.

**Cost.** A resolve or a stream by keys can now wait for longer, with its prefix pinned, and can fail as `Full`.

**What the fix broke.** A prompt that did not fit beside loaded weights, or beside its own turn's session, was `Full` for ever, where it had got a prefix.
Weights in use no longer count as room, and a turn's resolve then gives its session's blocks and misses the rest. It still waits its 4 s first, and a turn's stream ends in `Full` after the blocks that fit.
The tests are `a_search_that_cannot_fit_beside_weights_gets_the_prefix_that_does` and `a_turn_whose_session_leaves_no_room_for_the_rest_gets_its_session`.
