# A turn's late open keeps the blocks of a freed session

A script on real processes showed it in three runs of three, and its control in none.

## How it was found

A record of calls under faults was checked against a new rule: a hit by key that is not `stale` never has a block that was put for a session whose free had been acknowledged.
One agent broke it, at the end of a partition of 7 s:

| seconds | host | call |
|---|---|---|
| 50.06 | 2 | A turn falls back. This host has no copy of the session |
| 50.42 | 2 | It puts 29 blocks |
| 50.47 to 51.63 | 4 | The free is acknowledged |
| 51.63 | 4 | A resolve by keys gives all 29, confirmed |
| 160 | 3 | The session exists, and is empty. Nobody has opened it since the free |

The first guess was that the search kept a chunk findable after its chain had gone. The last row showed otherwise.

## The cause

Two rules meet. The open under way at a fallback may still land, and an open creates its session.
A put that knows no incarnation is [bound to the first session that is seen](../attachments.md). So the turn's own open, landing after the free, makes a session that adopts the turn's blocks.
Nobody knows of that session, so they stay until they are evicted or the name is freed again. The program has only made a turn, an append and a free, in that order.

## What was tried

**Giving the open up at the fallback.** The node goes on sending it for up to 5 s, and may even first send it after the turn has gone on.
In the trial, the answer "that shard is down" ended the engine's opens in that slot, and a request that had been sent was replaced by its cancellation. That took about 90 lines.

A story in the simulator still failed on its first seed. The open's first try lay in the socket of the cut link, and TCP delivered it after the free, ahead of its cancellation.
That is the commonest case, the first turn of a short partition, so the trial was not kept.

## The fix

The sender cannot take an open back, so the shard must refuse it, or the chain must tell that session from a wanted one. This open looks just like the late open of a conversation's first turn, whose blocks must be adopted.

| option | cost |
|---|---|
| A free leaves a tombstone, and a turn's open that was sent before it creates nothing | State for every free, and a position in the shard's log that the sender must know |
| A turn's open is provisional until its handle is used, and a provisional session adopts no chain | A stored field, and a commit when a later turn resolves by keys before it appends |

Neither was built. The shard [remembers the free](../attachments.md#remembering-frees) and lets the open land, as the documents allow, but that session adopts nothing. So the sender needs no position.
That left an empty session, so the shard [now refuses the open](late-open-recreates-freed-session.md).

`a_turn_s_open_that_lands_after_the_free_does_not_keep_its_blocks` fails without the fix. It also covers a first turn, whose free finds no session.
