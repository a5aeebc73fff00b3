# Full drives never repaired a chunk of another layout

**How it showed.** Chunks in 6+2 stayed without parity once eight hosts had become seven. Those that were cut 4+2 during a rack's restart kept only one after a loss.

**Found by.** An independent tester (a model).

**Cause.** Cutting anew counted as a repair only for a chunk with no parity left, and no wider than its group. Anything else was a move, which full drives refuse.

**Fix.** It is a repair whenever a loss has left the chunk with less parity than its group has. A whole chunk of another layout is still only moved.

**Test.** `cutting_anew_is_a_repair_if_a_loss_has_left_less_parity_than_the_group_has`.

**Cost.** Such repairs evict idle sessions, and both forms take room until the new one is whole. Fragments do not record their parity, so 3+2 without its last fragment passes for a whole 3+1.
