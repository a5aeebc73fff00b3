# A superseded handle missed the blocks that it had cut off itself

**How it showed.** A handle replaced 12 blocks by one, and the call was `Unconfirmed` but landed. After another open, it resolved that block and `missed` 11.
The session never had such a list. The bytes were right.

**Cause.** A superseded handle was owed its own length, which does not follow an unconfirmed change.

**Fix.** `SessionCopy::len_of` bounds that by the last length of the epoch that truncated. The copy now keeps that length for its current epoch too,
since a notice that the session has left does not bring the directory's.

**Test.** `a_handle_does_not_miss_what_its_own_unconfirmed_change_has_cut_off`, and `a_handle_that_never_heard_of_its_truncate_is_not_given_its_successors_blocks`.

**Cost.** None. A handle whose successor has truncated too, and been listed since, still misses its whole length.
