# Some moves still began a lifetime again

**How it showed.** Sessions with lifetimes of 6 s were moved after 4 s: to their own home, after a prefetch, and back to a former home. Each was freed 4 s late.

**Found by.** An independent tester of [an earlier fix](move-restarts-a-lifetime.md).

**Cause.** A copy had one time for an engine's use and for being copied. A use of the target's own copy counts against the former home's answer, so an earlier move or a prefetch did too.
A former home also reported a copy that was under way as if it were a view.

**Fix.** A copy also knows for how long no engine has used it. Moves, prefetches and planned spares leave that alone, and leave the home's own count alone too.
They are not reported as views. Everything else still counts as a use. A copy that becomes the home, or is listed in a new epoch, begins the time again, however it hears of that.
Only the former home's answer sets it back, and never beyond the last use of this copy.

**Test.** `a_copy_that_a_move_or_a_prefetch_has_made_counts_as_used_only_once_it_is_read`, `a_long_copy_to_a_former_home_is_not_taken_for_a_view` and
`a_new_home_counts_the_session_as_idle_only_for_as_long_as_both_it_and_the_former_have_seen`.

**Cost.** Each copy has 4 more bytes. A prefetch no longer keeps a session alive, even if its target is the home.

**Since then** a move carries nothing: [the record has the last use](../freeing-idle-records.md). `only_an_engine_s_use_is_reported_and_an_append_makes_that_needless` has replaced the third test.
