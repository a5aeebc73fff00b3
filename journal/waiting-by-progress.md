# Waiting by progress

A stream's timeout counted its length and its time in the link's queue. When 40 sessions landed at once on a link that needed 20 s for them, 31 waited for 5 s and were then computed whole.

| option | |
|---|---|
| A long timeout | A frozen node then holds every request for that long |
| One far deadline in the node, and a watch in the client | The node's waits for memory are fractions of the deadline, and nothing cancels a fetch. Abandoned streams would keep their tickets for minutes |
| **Attempts with the ordinary timeout, renewed while the node receives bytes** | Built. The node gains one question, which is asked only when an attempt has run out |

A renewed stream skips the blocks that it has given. The fetch itself goes on between attempts, because the node's copy of the session or chain still refers to its chunks.
Each renewal gives a batch, even an empty one. That tells the other ranks that the first still waits.

**The first version took a whole chunk for progress, and failed all four of its tests.** Transfers share the link, so at 1 MB/s none of the chunks of 200 KB was whole after 2 s. It now goes by bytes.

Progress is the node's, and not the stream's own: a queue looks like a stall from inside. A stream whose source is dead is not kept alive by others' bytes for long, since the node gives that source up itself.

"Computing would be sooner" is the existing fetch limit, for the blocks that the first attempt has left. The node is given the limit only in the attempt in which it ends, or it would shed at once all that takes longer than one attempt.

## What is left

- A wait for memory still ends in `Full` after half of the timeout.
- What a turn finds in another session, beyond its own, comes in one resolve with the plain timeout.
- Nothing here measures how fast the engine computes. Without a limit, only a stall ends a stream.
