# A repeated drop left what was put for its sessions

**How it showed.** A drop ran out of time, and its repeat succeeded. Up to 50 prompts were still served from the namespace of tokens, 6 of 6 times.

**Found by.** An independent tester of the core.

**Cause.** A free removes the session and then its attached chains. A drop that ended between the two no longer listed that session the next time, so nothing led to chains in another namespace.

**Fix.** A drop first frees the chains of each session, and then the session as before. A free that names no incarnation lists them.

**Test.** `a_drop_that_is_repeated_leaves_nothing_that_was_put_for_its_sessions`.

**Cost.** A drop takes about twice as many commits. A session stays while the shard of one of its chains is down, and the drop is `Unconfirmed` as it was.

**Limits.** A drop finds chains only by sessions that it lists. For one that was never opened, or whose own free was `Unconfirmed`, call `free`.
