# A session was freed while its restarted home was reading it

**How it showed.** After a clean stop and start, a shared prompt with a lifetime of 4 s was freed after 3.9 s, although its home viewed, read and forked it all the time.

**Found by.** An independent tester of the core.

**Cause.** [An earlier fix](lifetimes.md) ended the lifetime of a dead home's session by the owner's clock alone. Until the session is opened, the home's next life has only a spare, whose uses counted for nothing.

**Fix.** The owner first asks the home's next life. That keeps the session if it has used it, or has started, within the lifetime. It keeps its copy's record for as long, also once the bytes are evicted.
At first each sweep waited 5 s for a silent one, and an independent tester of the fix saw other hosts' lifetimes end that much late. Now one sweep waits half a second, and later ones pass it over until it answers.

**Test.** `a_session_that_its_restarted_home_reads_outlives_its_lifetime_until_that_ends` and `a_restarted_home_that_is_silent_holds_up_no_other_lifetime`.

**Cost.** One more message between nodes. While such a session is in use beyond its first lifetime, its owner walks its sessions and asks once a second.
If the next life is silent, the lifetime [does not end](lifetime-outlasts-a-silent-home.md), as with any silent home.
