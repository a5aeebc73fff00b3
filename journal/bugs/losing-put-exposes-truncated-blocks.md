# A put that had lost made its bytes findable

**How it showed.** A host appended blocks to a session and also put them, and that put lost. After a truncate it served the loser's bytes by key, and named them as the winner.

**Found by.** The independent audit of the client.

**Cause.** Any reference in a chain's name entered a chunk in the index of keys for good, even the momentary one of a refused creation.

**Fix.** Memory counts the references of chains that list a chunk, and takes its keys out with the last.

**Test.** `a_put_that_loses_does_not_make_a_sessions_blocks_its_keys_versions` in `cluster/versions.rs`.

**Cost.** Four bytes for each chunk.
