# A move evicted a session's only copy if another session had the same chunk on disk

**How it showed.** With a write budget, one session's prompt was written, and a second session with the same blocks was left out. A large session was moved to their host. That succeeded, and the second session had 6 of its 12 blocks.

**Found by.** An independent tester of moves.

**Cause.** Memory has one entry for each chunk, which counted as on disk if any reference had a stripe. A session that lists it without one never asks the drives, and no holder keeps the fragments for it.

**Fix.** An entry counts its primary references that have no stripe. While there is one, it is an only copy.

**Test.** `a_chunk_on_the_drives_is_an_only_copy_while_a_session_at_home_lists_it_without_a_stripe`. The first case now fails with `Full`, and loses nothing.

**Cost.** A counter in each entry. Such moves fail, as they do if the blocks differ.

**Limits.** A reference keeps what it was told of the stripe, even if its copy later takes on a record that lists the same chunk otherwise.
