# Lookups by keys cost a node its shards

**How it showed.** 3,000 sessions on one host had each written one prompt. 64 calls of `prefix_len` from another host cost it all of its shards, and most missed the prompt.

**Found by.** The independent audit of chains and keys.

**Cause.** `local_matches` compared every session in full, for each question, inside the link's handler.

**Fix.** A session is compared in full only if one key shows that it can be among the best three, so the answer is the same.
Searches among many sessions run one at a time, in a task that yields each millisecond.

**Test.** `the_best_of_thousands_of_sessions_are_found_by_comparing_few_in_full`.

**Cost.** A search among more than 16 sessions waits for others like it. A peer's question is dropped after the half second that its asker waits.
