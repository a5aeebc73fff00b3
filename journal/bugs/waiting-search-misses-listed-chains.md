# A search by keys that waited lost the chains that it had listed

**How it showed.** A stream by keys waited 3 s for memory, and then gave 0 of 64 blocks that two other hosts had. There was no fault. With one host dead, `prefix_len` of 1,500 keys on disk stopped short in 7 of 14 calls.

**Found by.** An independent tester of the core.

**Cause.** Listing a chain makes an empty copy, which is cleared away after a second. A search listed each chain only once.

**Fix.** Just before it uses a chain whose copy has gone since, it lists that again.
An independent tester of the fix found that it missed copies which went while another chain was still being listed. Each is now noted as soon as its own listing ends.

**Test.** `a_stream_by_keys_that_has_waited_for_memory_still_has_the_chains_that_it_had_listed` and `a_search_that_waits_for_one_chain_s_shard_still_finds_the_chain_before_it`.

**Cost.** One more read of the directory for each such chain, one after the other.
