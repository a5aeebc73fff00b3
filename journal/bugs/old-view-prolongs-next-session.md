# A view of a freed session kept the next of its name alive

**How it showed.** An engine on a drained host held a view. The session was freed, and its name used again elsewhere. That session's lifetime did not end while the view lasted.

**Found by.** An independent tester of [the fix that caused it](drain-ends-lifetime-under-a-view.md).

**Cause.** A host counted views by name alone.

**Fix.** At first it remembered the incarnation that a drain had taken from under a view. That left the bug wherever the next session had been on the same host: after a second drain, after a move, or simply at its home.
Now each view has the incarnation whose blocks it took. A home leaves views of earlier ones out, and a former home reports a view only to the incarnation that it is of.

**Tests.** `a_view_of_a_freed_session_on_a_drained_host_is_no_use_of_the_next_of_its_name`, `a_view_of_a_freed_session_is_no_use_of_the_next_of_its_name_at_its_home` and `…_on_its_former_home`.

**Cost.** One more lookup of the local copy for each use. A former home looks a session up once for each incarnation that is viewed there.
