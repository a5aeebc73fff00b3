# A resolve that waited missed a session that was handed over meanwhile

**How it showed.** On a full host and without any failure, a resolve gave 0 of 26 blocks. An open gave them all a moment later.

**Found by.** Not recorded.

**Cause.** A drain or the memory policy drops the copy that it has handed over, even if it is in use. A resolve listed a missing copy
again only before it waited for admission. Afterwards it found no copy, had asked nobody in vain, and so did not ask the directory.

**Fix.** A resolve, a stream or a search by keys whose copy has gone during that wait lists it again. So does any fetch that misses and then finds its copy gone.
Keeping the copy instead would let a slow engine hold up a drain.

**Test.** `a_resolve_that_waits_to_be_let_in_follows_its_session_out_of_a_drain`. The search by keys and the fetch have no test of their own.

**Cost.** One more request to the directory in those cases, and a wait of a second at most. That includes a session that was freed meanwhile.
