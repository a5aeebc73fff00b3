# A resolve that waited missed a session that was handed over meanwhile

**How it showed.** On a full host and without any failure, a resolve gave 0 of 26 blocks. An open gave them all a moment later.

**Found by.** Not recorded.

**Cause.** A drain or the memory policy drops the copy that it has handed over, even if it is in use. A resolve listed a missing copy
again only before it waited for admission. Afterwards it found no copy, had asked nobody in vain, and so did not ask the directory.

**Fix.** A resolve, a stream or a search by keys whose copy has gone during that wait lists it again. So does any fetch that misses and then finds its copy gone.
Keeping the copy instead would let a slow engine hold up a drain.

**Test.** `a_resolve_that_waits_to_be_let_in_follows_its_session_out_of_a_drain`. The search by keys and the fetch have no test of their own.

**Cost.** One more request to the directory in those cases, and a wait of a second at most. That includes a session that was freed meanwhile.

**A search by keys also missed it earlier,** before it knew the session's name. The index named the old home, which had passed the session on and dropped it by the time it was asked. The miss was not marked as shed.
A story drains one host after another under a reader whose packets take 120 ms, and its first seeds all missed. With 30 ms, none of 40 did.

If the nodes that are indexed at the next key do not have it, the search now looks that key up again, and goes on if another node is named. That costs one lookup, and nothing for a key that nobody has stored.
A forwarding address at the old home would save the lookup, but a host that has stopped gives none. The test is `a_distant_reader_follows_a_session_that_each_home_passes_on_and_drops`.

**Left.** Both kinds of resolve follow only three moves in a row. A key at which many nodes are indexed is not looked up again.
