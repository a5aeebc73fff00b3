# A freed session's handle kept the next of its name alive

**How it showed.** Resolving such a handle gave no block, but counted as a use. The next session of that name outlasted five lifetimes.

**Found by.** An independent tester of [the fix for views](old-view-prolongs-next-session.md). It is older than that.

**Cause.** The resolve touched whichever copy had the name, and its empty view counted for that one.

**Fix.** A handle of an earlier incarnation touches nothing, and its view counts for its own. Another tester showed the same of its repeated append, which now touches nothing either.

**Test.** `resolving_the_handle_of_a_freed_session_is_no_use_of_the_next_of_its_name`.

**Cost.** None.
