# A lifetime that was set after a move ended under a view

**How it showed.** A session was viewed on its home, moved, and then given a lifetime of 3 s. It was freed while the view was still held.

**Found by.** An independent tester of [an earlier fix](viewed-session-expires-after-a-move.md).

**Cause.** A former home reports its views only if it knows of a lifetime. It learnt of a new one at its next check of the copy, within a minute.

**Fix.** When a session that had no lifetime gets one, its shard sends a notice to each holder. A former home then checks its copy at once.
The notice changes no copy by itself, so it is harmless however late it is. If it may have been lost, the holder checks its copies anyway.

**Test.** `a_view_on_a_former_home_counts_against_a_lifetime_that_is_set_after_the_move`.

**Cost.** A new kind of notice. It goes once to each holder, and costs each former home a read of the directory. To renew or change a lifetime sends none.

**Limits.** Those of the earlier fix stay: a lifetime of under a second may end before the first report, and so may one whose former home is cut off.
