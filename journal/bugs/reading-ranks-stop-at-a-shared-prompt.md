# Reading ranks stopped at a shared prompt

**How it showed.** Sessions had their own bytes for one system prompt. Ranks that only read loaded just that prompt in their first request of a session, and all of it in the second.

**Found by.** An independent tester (a model).

**Cause.** That of [reading-ranks-miss-a-dead-homes-session](reading-ranks-miss-a-dead-homes-session.md): the node did not index what a read had fetched.

**Fix.** The same.

**Test.** `keys_find_what_a_read_has_fetched_once_its_home_is_dead` covers the cause. The tester's script showed the bug without the fix, and not in three runs with it.

**Cost.** None further.

**Wrong guesses.** None.
