# A packed session was missed by its keys

**How it showed.** With drives and no fault, `resolve(keys)` and `prefix_len(keys)` gave nothing of a session that its holders kept packed, even on its home. By name it was whole.
On four hosts of 48 MiB with 36 sessions of bf16, 49 of 100 resolves fell short. With `packing = "never"` none of 124 did, and none of 138 in release 0.1.0.

**Found by.** An independent tester.

**Cause.** A search compares the keys of chunks that it can read in place, and proposes a session as being on disk if one of its chunks is absent. A packed chunk was neither:
`Cached::get` does not give it, and `Cached::is_resident` is true for it, although its comment said otherwise. So a session was found again only once a chunk of it had been evicted, or a turn had unpacked it.

**Fix.** A search treats a packed chunk as one on the drives, where it always is too. The fetch then unpacks it.

**Not chosen.** `is_resident` could have been made to follow its comment. But spares and chains use it to ask whether the bytes are here at all, and packed bytes are.

**Left.** A search still reads the keys of such a session's last chunk from the drives, although the packed chunk has them.

**Test.** The story `packed_sessions_are_found_by_their_keys_from_a_peer_and_at_home`.
