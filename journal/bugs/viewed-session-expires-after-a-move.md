# A session was freed under a view once it had been moved

**How it showed.** A session with a lifetime of 2 s was viewed on a hot host, moved by the `memory` policy, and freed while the view was still held.

**Found by.** The outside check of the promises, profile `snug`, seed 14007, and the independent tester who ran it.

**Cause.** Only the home's own uses count, and the former home told nobody of its view.

**Fix.** While a former home uses a session that has a lifetime, it tells the home twice a second, and once more at the end.
An independent tester of the fix found two gaps, which are closed: a view on a restarted home, and a new home that restarts. Its next life is told instead.

That tester's third case, a lifetime that is set only after the move, has [a fix of its own](late-lifetime-ignores-an-earlier-view.md).

**Test.** `a_view_still_counts_as_use_once_its_session_has_been_moved` and `a_view_counts_as_use_across_a_restart_and_a_move_in_either_order`.

**Cost.** One more message between nodes, and a read of the directory with each. They flow only while such a view is held.
A lifetime of under a second may still end between two of them, and so may one whose former home is cut off. Views go by name, so one of a freed session also keeps a later session of that name until it ends.
