# A false version from an engine ended its node

**How it showed.** An engine that spoke the protocol by hand put blocks under the versions of a resident chunk with other lengths. The node panicked in a copy.

**Found by.** The independent audit of security.

**Cause.** The versions of a draft are not checked, and sealing gave the resident chunk of that id, whatever its keys and lengths.
A put then worked with a chunk that was not its own. With other keys it could contend until its deadline.

**Fix.** `Memory::seal` gives a resident chunk only if its namespace, keys, lengths and bytes are the draft's. Otherwise the false one is refused as `Invalid`, or quarantined if it came first.
A put also replaces a listed chunk whose resident namesake begins with another key.

**Test.** `a_false_version_is_not_taken_for_the_chunk_that_has_it` in `crates/node/tests/engines`, and `false_versions.rs` in the cluster tests.
The script that first showed the bug greets with protocol 8. A copy that greets with 9, and has that protocol's new fields, passes: the put is refused and the node lives.
`a_put_that_repeats_a_key_under_a_resident_chunks_versions_does_not_end_the_node` takes the same steps.

**Cost.** As for [the rotten copy](append-of-sound-bytes-gets-rotten-copy.md).
