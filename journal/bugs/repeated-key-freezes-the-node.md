# One resolve froze its node

**How it showed.** A key that 19,000 chunks had, asked for 32,768 times, held the control thread for half a minute. The node lost its shards.

**Found by.** The independent audit of the client saw it once, and that of chains and keys reproduced it.

**Cause.** `Memory::find_key` scored every chunk that had the key, and `Search::walk` neither yielded nor looked at its deadline.

**Fix.** The best of the first eight acceptable chunks is taken. A walk yields each millisecond, and ends at its deadline.

**Test.** `few_of_the_chunks_that_share_a_key_are_scored_and_any_can_be_found`.

**Cost.** A reading of the clock for each chunk. Where more than eight chunks have a key, a view may pin more chunks than it needs to.
