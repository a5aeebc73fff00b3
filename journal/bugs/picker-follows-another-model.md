# The picker followed another model's session of the same name

**How it showed.** A second model began a session of that name on another host, and the next turn of the first went there. It cost only time.

**Found by.** An independent tester of [the fix that caused it](picker-follows-old-namespace.md).

**Cause.** Any home that was not known before counted as a move.

**Fix.** A home is news only if there are no more homes than before.

**Test.** `a_turn_does_not_follow_a_session_of_its_name_that_another_model_has_begun`.

**Cost.** A session that moves before its second turn in a new namespace is taken back to the former home once.
