# A lost chunk hid the keys that a prompt had in its place

**How it showed.** A hybrid's home restarted. The next turn found 10 of the 30 blocks that its own host had.

**Found by.** An independent tester (a model).

**Cause.** A turn takes a lost block from elsewhere only in the listed version. It compared versions even where the prompt had another key than the lost chunk.

**Fix.** The client sends each block's key too. From a chunk on that begins with another key, any version will do.

**Test.** `a_turn_finds_by_their_keys_the_blocks_with_which_its_prompt_leaves_a_lost_chunk`.

**Cost.** A message changes, so the protocol's version is 13.

**Wrong guesses.** That the session's `prefix_len` tells this. It gives the same count for another key and for a chunk that nobody can describe.
