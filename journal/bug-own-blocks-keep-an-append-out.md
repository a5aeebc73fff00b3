# A session's own blocks kept out the append that replaces or repeats them

**How it showed.** With room for 16 MiB, by a quota or by memory, and with no view held:

- A session had 10 MiB. A turn kept its first block and replaced the other nine. Every try got `Full`, although the result would have been 10 MiB.
- An append of 10 MiB was `Unconfirmed`, and landed. Every repeat got `Full`.

**Found by.** An independent tester of the core.

**Cause.** An append needs memory for all of its blocks before its commit, and nothing of its own session is evicted for that.
This also spared the blocks that the call was about to cut off, and the first copy of the very blocks that it brought.

**Fix.** The first attempt is as before. If it gets `Full`, and the handle may have blocks at that position, `Session::send` makes up to two more:

1. It sends only the blocks' versions (`Payload::Resident`). If the node has those very chunks in memory, it hashes them and goes on with them as with any append.
   So the directory still gives the answer, and nothing is evicted. This also serves a pinned session.
2. If the append truncates, it reserves again and names its handle and position (`Request::ReserveReplacing`).
   If that handle is current on the node, the chunks that lie wholly beyond the position may be evicted like any others.

What views, a session's pin or an open commit hold is never evicted, and nothing is if that would not be enough.

Truncating first was rejected: a replace would be two commits, and a failure of the second could not say that nothing was written.
Evicting for an append that does not truncate was rejected too, since it may turn out to be a `Conflict`.

**Tests.** `crates/tensorkeel/tests/cluster/replacing.rs`.

**Cost.**

- The engine's protocol has two more variants.
- An append over listed blocks that is `Full` all the same hashes its blocks once, and may wait for memory twice.
- If a replace has evicted what it replaces and then fails, those blocks stay listed and may be missed.
- They are evicted in the usual order, so idle sessions may go before them.

**Still open.** The repeat of an append that does not truncate is `Full` if some of its chunks have been evicted, and the others leave no room for all of its blocks.
So is an append that overlaps listed blocks in other chunks than they were stored in. With `truncate=True` both get the room of those blocks.
A fix would reserve only for the absent chunks, which takes a payload that mixes both kinds. That was not tried.
`known_issues/partly-evicted-repeat-is-full.py` shows it.
