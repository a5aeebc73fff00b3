# A chunk's namesake held up puts and drains

**How it showed.** An engine put blocks under the versions of others. Honest puts of those keys on other hosts were then `Unavailable`: the holders would "neither give its blocks nor lack them".

**Found by.** Not recorded.

**Cause.** A holder had the true chunk of that id, which was of another size than the one listed. Asked by id, it said that it had the chunk, but no fetch accepts another size. A handoff owed such a chunk too, and so never ended.

**Fix.** The question about possession names each chunk's size, and a handoff counts a namesake as a hole.

**Test.** `a_put_does_not_wait_for_a_holder_that_has_only_a_namesake` and `a_drain_does_not_owe_a_chunk_of_which_it_has_only_a_namesake` in `cluster/false_versions.rs`.

**Cost.** The protocol: up to four bytes more for each chunk in that question.
