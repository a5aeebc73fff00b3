# A view of a freed session kept the next of its name alive

**How it showed.** An engine on a drained host held a view. The session was freed, and its name used again elsewhere. That session's lifetime did not end while the view lasted.

**Found by.** An independent tester of [the fix that caused it](bug-drain-ends-lifetime-under-a-view.md).

**Cause.** The host remembered the view by name alone.

**Fix.** It remembers the incarnation too.

**Test.** `a_view_of_a_freed_session_on_a_drained_host_is_no_use_of_the_next_of_its_name`.

**Cost.** None. The end of such a view can still count as one use.

**What is left.** Views are counted by name, so a host remembers only the latest incarnation that was drained from under one. An older view then counts for that: `known_issues/two-old-views-prolong-a-session.py`. No fix was tried.
