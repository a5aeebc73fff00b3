# A query that repeated a key found nothing on another host

**How it showed.** Host 0 put a and b. Host 1 asked for a, b, a and found none of them.

**Found by.** The independent audit of the client.

**Cause.** A search kept only the last position of each key. So it did not wait for the chunk that it needed first, nor count its block there.

**Fix.** It keeps all positions, and takes the first that it has not passed. Described blocks are kept by key, not by position.

**Test.** `key_searches::a_query_that_repeats_a_key_is_found_from_another_host`.

**Cost.** None that shows.
