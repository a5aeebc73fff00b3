# After an early resolve, a turn gave the blocks of other keys

**How it showed.** `turn.resolve(A, at_least=4)` answered early. `turn.resolve(B)` on the same turn then gave the first blocks of A.

**Found by.** The independent audit of the client. Also the independent audit of the directory and sessions.

**Cause.** The turn skipped comparing as many blocks as its last early answer had, whatever the prompt.

**Fix.** Each resolve compares from the first block.

**Test.** `an_early_answer_does_not_vouch_for_the_blocks_of_another_prompt` in `crates/client/tests/scripted`.

**Cost.** A repeated resolve compares its first keys again.
