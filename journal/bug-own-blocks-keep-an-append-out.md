# A session's own blocks keep out the append that repeats or replaces them

**How it showed.** With room for 16 MiB, by a quota or by memory:

- An append of 10 MiB was `Unconfirmed`, and landed. Every repeat got `Full`. This is fixed.
- A pinned session was over a lowered quota. Even a truncate got `Full`. This is fixed.
- A session had 10 MiB. A turn kept its first block and replaced the other nine. Every try gets `Full`, although the result would be 10 MiB. **This is open.** Truncating first works.

**Found by.** An independent tester of the core, and the second case by a tester of the fix.

**Cause.** An append needs memory for all of its blocks before its commit, and nothing of its own session is evicted for that. A quota that was exceeded refused even a call of no bytes.

**Fix.** If an append gets `Full`, and its handle may have blocks at that position, it is sent again with only the blocks' versions (`Payload::Resident`).
If the node has those very chunks in memory, it hashes them and goes on as with any append. So the directory still gives the answer, and nothing is evicted. A quota allows a call of no bytes.

**A fix for replaces was made, and undone.** The chunks that a replace would cut off could be evicted for it. A tester then lost blocks in three ways:
a fork that listed those chunks lost them, a replace that was still `Full` had evicted its tail, and one that raced an `open` evicted what the new home listed, even if that had pinned it. A refusal is better than that.
A diverged turn's view also pins blocks that it does not show, so the fix did not help a caller that holds it. Truncating first was rejected: a replace would be two commits.

**Tests.** `crates/tensorkeel/tests/cluster/replacing.rs`. `known_issues/rewind-is-full.py` shows the replace.

**Cost.** The engine's protocol has one more variant. An append over listed blocks that is `Full` all the same hashes its blocks once more.

**Also open.** A repeat is `Full` if some of its chunks have been evicted or quarantined, and the others leave no room for all of its blocks: `known_issues/partly-evicted-repeat-is-full.py`.
A fix would reserve only for the absent chunks, which takes a payload that mixes both kinds. That was not tried.

A repeat also reserves a second copy first, and so may evict an idle session for nothing: `known_issues/repeat-evicts-an-idle-session.py`.
Sending the versions first would cost every overlap that is no repeat a hash and a round trip. That was not tried.
