# A superseded handle missed the blocks that it had cut off itself

**How it showed.** A handle replaced 12 blocks by one, and the call was `Unconfirmed` but landed. After another open, it resolved that block and `missed` 11.
The session never had such a list. The bytes were right.

**Found by.** Not recorded.

**Cause.** A superseded handle was owed its own length, which does not follow an unconfirmed change.

**Fix.** `SessionCopy::len_of` bounds that by the last length of the epoch that truncated. The copy now keeps that length for its current epoch too,
since a notice that the session has left does not bring the directory's.

**Test.** `a_handle_does_not_miss_what_its_own_unconfirmed_change_has_cut_off`, and `a_handle_that_never_heard_of_its_truncate_is_not_given_its_successors_blocks`.

**Two siblings.** A successor's truncate displaced that length, so the handle missed its whole old one. And the bound was too low for a handle
that had since repeated its successor's append. The copy now keeps the length of one more epoch, which such a repeat raises.
The first test shows the one, and `a_handle_counts_the_blocks_of_its_successor_that_it_has_repeated` the other.

**Cost.** 24 bytes for each copy.

**Still wrong.** That knowledge goes with the copy, or when a second later epoch truncates. `missed` may then be off again, though no block is wrong.
Neither the engine nor its node need ever have heard whether the change landed, and a free leaves nothing in the directory to ask.
An exact count would take a record of every epoch, kept for as long as any engine might have its handle. See `freed-handle-counts-its-old-length`.
