# A session's own blocks keep out the append that repeats or replaces them

**How it showed.** With room for 16 MiB, by a quota or by memory:

- An append of 10 MiB was `Unconfirmed`, and landed. Every repeat got `Full`.
- A pinned session was over a lowered quota. Even a truncate got `Full`.
- A session had 10 MiB. A turn kept its first block and replaced the other nine. Every try got `Full`, although the result would be 10 MiB.
- A repeat got `Full` if its last chunk had been evicted, or else evicted an idle session for a second copy of its blocks.

**Found by.** An independent tester of the core, and the second case by a tester of the fix.

**Cause.** An append needs memory for all of its blocks before its commit, and nothing of its own session is evicted for that. A quota that was exceeded refused even a call of no bytes.

**Fix for repeats.** An append over listed blocks first sends its keys and lengths (`Outline`). The node answers how many of its first blocks are laid out as resident chunks are.
The client sends only the versions of those (`Payload::Repeated`), and reserves for the rest. If the versions differ after all, it sends everything. The directory still gives the answer. A quota allows a call of no bytes.

An earlier fix sent versions only after a `Full`, and only for all of the blocks, which left the last case. Sending versions first was rejected too: every rewind would hash its blocks twice.

**A fix for replaces was made, and undone.** The chunks that a replace would cut off could be evicted for it. A tester then lost blocks in three ways:
a fork that listed those chunks lost them, a replace that was still `Full` had evicted its tail, and one that raced an `open` evicted what the new home listed, even if that had pinned it. A refusal is better than that.
A diverged turn's view also pins blocks that it does not show, so the fix did not help a caller that holds it.

**Fix for replaces.** One commit cannot do it: the old blocks must outlast a refusal, and the new must be in memory before it. So a session's own `append` still gets `Full`.
A turn has given up the old blocks anyway. After a `Full` it asks whether the two can never fit together, and whether the cut would free enough. Only then does it truncate and append, and a failure between the two is `Unconfirmed`.
The directory does the cutting, so forks and new homes lose nothing.

**Tests.** `crates/tensorkeel/tests/cluster/replacing.rs` and `crates/simcluster/tests/stories/room.rs`.

**Cost.** One more local round trip for each append over listed blocks, which is every turn of a hybrid.

**Not covered.** Ranks have only parts of blocks, so their repeats and replaces still need room for both copies. A turn that keeps its view pins the blocks that it would cut.
