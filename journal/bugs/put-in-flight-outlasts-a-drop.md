# A put in flight outlasts a drop (open)

**How it shows.** An engine begins its puts while its host is cut off for 0.2 s, and is killed. The link is mended, and a drop of the namespace succeeds and names no host. Every host then serves the puts.

**Found by.** Its author, by reading. A try on real processes then showed it.

**Cause.** A drop is no fence, so a write that a node still retries lands after it.

**Fixed** by [plain puts](../plain-puts.md): before it lists anything, a drop has every node wait for its puts. It names those that do not answer.

**Test.** The story `a_drop_waits_for_the_puts_that_a_host_still_has_under_way`.
