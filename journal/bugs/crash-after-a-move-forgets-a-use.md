# A crash just after a move forgot a use

**How it showed.** A session with a lifetime was used and moved. Its former home crashed at once, and the session was freed early.

**Found by** an independent tester (a model).

**Cause.** A former home reported its last use at its next pass, about a second after the move.

**Fix.** Before it acknowledges a move, the target has the former home commit its last use. That holds for sessions with a lifetime or a tenant.
If the former home is silent, [the move counts as a use](lifetime-frees-session-in-use.md).

**Test.** The story `retention::a_use_outlasts_a_host_that_is_killed_as_a_move_returns`.

**Cost.** Such a move takes one more call and at most one commit, or up to a second more if the former home is silent.

**Wrong guesses.** None.
