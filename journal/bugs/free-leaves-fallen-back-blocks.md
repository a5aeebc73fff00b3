# A free left what was put for its session

**How it showed.** After a free, any host still got the blocks of a fallen-back turn, a hybrid's checkpoints, and the prompt's tokens in `tokens/NAMESPACE`.

**Found by.** The documents already admitted it. The independent audit of known defects reproduced it.

**Cause.** These are put by key, and nothing led from the session to their chains.

**Fix.** Such a put names its session, and gets a chain of its own whose record is *attached* to that session. A link at a made-up key in the session's slot leads to the chain,
so it needs no record of the session, and moves and is swept like any link. The reply to a free lists those links, and the node frees each chain that is still attached.
Any other put that meets one of the chain's keys detaches it first. No put extends or inherits an attached chain. While the session's shard is down, the putting node keeps the link and makes it later.

A put that loses to a chain on another host detaches it *before* it asks for the versions. At first it did so afterwards, and a free in between took the local copy, so that the put succeeded with nothing stored:
`a_put_that_races_the_free_keeps_its_blocks`.

**Tests.** `cluster/attachments.rs`, `a_free_removes_what_turns_stored_while_they_had_fallen_back`, and `test_a_free_removes_…` in `engines/tests`.

**Cost.** New fields in a put, a record and a reply, and three new requests. Such a put takes up to two more commits, and a free one more for each of them. Conversations of such puts are many short chains.
A free is `Unconfirmed` while the shard of one of its chains is down, and a put that meets another's attached chain needs that chain's shard. A fork, or a session with the same prefix, loses a checkpoint or tokens that only the freed session had stored, and computes them again.

**What that left open:**

- A host that is cut off and holds such a chain serves it from memory until it hears of the free. [Others are waited for](dropped-blocks-are-served.md). Confirming each hit, as for sessions, would fail the very turns that have fallen back.
- A link is missing if the putting node died before the shard was back, if the put was unconfirmed and not repeated, or if the session's shard was lost. It is late for a free on another host in the moment after the shard's return.
  The chain cannot ask whether its session exists instead, since a session that was lost with its shard is absent too, and its next turn wants those blocks.
- A put that replaces the evicted blocks of somebody else's chain lands in that chain.

The first two were fixed by [binding each chain to its session](../attachments.md), which a sweep and each hit then ask about. The third is by the rule that blocks stay once another put has named their keys.
