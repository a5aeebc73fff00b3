# Rot keeps a large session from being stored again

**How it showed.** After rot in a session of over half the memory, each append of its blocks got `Full`.

**Found by.** Its author, in [a failed test](scrubber-finds-a-tests-rot.md).

**Cause.** A quarantined chunk kept its memory, and nothing of a session is evicted for that session's next blocks.

**Fix.** Whoever finds the rot gives the chunk's memory up.

**Test.** `a_rotten_chunk_leaves_room_for_its_sessions_next_blocks` in `crates/node/src/store/memory/mod.rs`.

**Cost.** None.
