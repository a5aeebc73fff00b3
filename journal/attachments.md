# Blocks that end with a session

Blocks that are put for a session are a chain in another shard, and a free must reach them there and on every host that has a copy.
That rested on three pushes, each sent once: a link in the session's slot, the free of each linked chain, and a message to every member.
Three known issues were ways to lose one: [a replayed free](bugs/replayed-free-skips-put-blocks.md), [a held-up free](bugs/put-relies-on-a-namesake-being-freed.md)
and [a host that is cut off, or a missing link](bugs/free-leaves-fallen-back-blocks.md).

## The chain says whose it is

Its record has the session's name, and a position in the log of that session's shard. It belongs to whichever session stood there.
"Does the session that stood at this position still stand?" is one small logged read, and its "no" is true for ever. Everything else follows from that:

| who | does |
|---|---|
| a free | Frees the linked chains, as before. It names the position up to which sessions have ended, so it cannot hit the next session's, however late it is |
| the chain's owner | Compares all its attached chains with their sessions, every 1 to 30 s by their number. It links, binds or frees what was left undone |
| a hit by key | Asks the session's shard, and is marked `stale` without a "yes" |

A position serves better than the incarnation. Any reply gives one, also if there is no session, and a put that comes after the free is then simply bound to nobody.

**A put that cannot ask.** It takes the incarnation of its host's copy of the session, if there is one, and otherwise leaves the binding as it was.
If the name has been reused unseen, its blocks then go with the earlier session. That costs a miss. The earlier design kept such a chain, which was the leak.

A new chain of such a put is unbound until a session of that name is seen. If there is none, the session was freed before the link, or lost, or never opened, and only
in the first case must the blocks go. The shard [tells that](#remembering-frees) only for a while. Freeing at once would make each conversation that outlasted the loss of
its shard compute its whole prompt a second time. So the chain waits a minute for its session, and is served only as `stale` meanwhile.

## Hits

| option | a hit | a free | why not |
|---|---|---|---|
| Ask nobody, and tell every member (before) | nothing | a message to each member, and 1.75 s for a silent one | A host that is cut off cannot know that it was |
| Tell only the holders, and give each a lease | a read for each lease | waits for a silent holder's lease | A replayed or repeated free no longer has the list of holders. It would be the first promise to rest on a clock |
| Ask each chain's shard | a read for each chain | nothing more | A fallen-back conversation has a chain for each turn. It misses a free that had no link |
| Ask the session's shard | one read | nothing more | Chosen |

Only the last was built. Counted in the simulator, on 24 hosts:

| | commits | messages |
|---|---|---|
| a hit on 20 chains of one session | 1, where there was none | 4 |
| a free with one chain | 2, as before | 8, and none of the 46 to and from the other members |
| a put for a session | 4, where there were 3 | 16 |

Before, a put's last commit listed the whole session. Neither of its two reads lists anything now. Other puts and hits ask nobody, as before.
The 3 and the 46 are read from the earlier code.

**A wrong turn.** At first the chain's own shard could confirm a hit when the session's had been silent for 250 ms, to spare other sessions' turns during an outage.
One seed in ten of `blocks_without_a_link_that_are_bound…` then served freed blocks unmarked: the link was missing, and the host's connection to the session's shard was just coming back.

**A host that is cut off** waits up to a second for each of the two shards. A read is dropped with its caller, so every hit would have waited anew.
A hit that gets no answer therefore leaves one empty write open, by which later hits see at once that the shard is down.
So hits can be marked for a moment after the shard is back, until that write has been sent again.

A turn that has not fallen back takes no stale blocks by key. It would append them to its own session, where they would be confirmed from then on.

## Remembering frees

A fallen-back put on a host without a copy of the session was bound to the first session that was seen. If the name had been freed *and* opened again before that, the blocks stayed until the next free:
16 of 24 on real processes. The second open could even be [the turn's own](bugs/late-open-keeps-freed-blocks.md). "Put, free, open" and "put, first open" left the same two records, and the second must keep its blocks.

| option | verdict |
|---|---|
| Never adopt | Each conversation that began or moved during an outage computes those turns again |
| Provisional opens | They mend the late open, and not a name that is really used again |
| The shard remembers the names that it has freed lately, and no session of one adopts | Chosen. It mends both, and a chain whose session was lost with its shard and then freed |
| The same, and the put carries the last position that its host has heard of in that shard | It would spare some puts that came after the free. But among a thousand shards a host hears from each only rarely, and it takes a stored field and work for each reply |

Only the third was built. A free costs no message more, and 8 bytes on each of three replicas for ten to twenty minutes. A shard keeps at most 128 KiB of them.
The price is a miss: if a name is used again within that time and a turn of it then falls back on a host without a copy, that turn's blocks go when the shard is back.

## Forgetting frees

A free that had been forgotten stopped no adoption. So the blocks stayed if their own shard was out of reach for twenty minutes, and their host had died.

| option | verdict |
|---|---|
| Remember for ever | A leak of its own |
| The next session's record notes that its name had been freed | It misses a name that is opened only after the forgetting |
| Free every chain that has been unbound for ten minutes | The chain's shard counts no time while it has no owner, which is this very case |
| The put carries the last position that its host has heard from the session's shard, and the shard keeps the position of the last free that it has forgotten | Chosen. It compares two positions of one log, and no clocks |

It costs a node one map entry for each shard, written with each reply. A put whose host has had no answer from that shard since a forgotten free now loses its blocks when the shard is back, which is a miss.
A long outage would have made that the rule, since the first entry after it forgot both batches. It now forgets one.

`unbound_blocks_are_not_adopted_after_the_free_has_been_forgotten` was expected to fail, and passes. It now opens the name after the forgetting, which is the harder case.

## What is left

- A shard that is lost with all three members forgets its frees, and keeps no position of them. Refusing all unbound chains then would cost every conversation that began during the outage its whole prompt.
- Chains that 765fa00e has stored have no name to ask about. They keep their links, and a hit asks their own shard.

The checker used to forbid `stale` on any search by keys. It now allows that where some of the blocks were put by a turn.

**Tests.** `stories/attachments.rs`, `cluster/attachments.rs` and `cluster/farewells.rs`. Without the sweep, four of the ten stories fail. Without the question at a hit, nine do.
