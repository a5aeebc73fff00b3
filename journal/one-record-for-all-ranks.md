# One record for all ranks

## The problem

Each rank had a namespace of its own, so eight ranks made eight sessions of one conversation. They sent 7.5 times the messages of one rank.
A drain sent one conversation to as many as five hosts. The `sessions` policy moved single parts, which the next turn brought back, so a hot host stayed hot.

## The options

Only the last was built. The others were rejected on paper, so they have no numbers.

| design | what it costs |
|---|---|
| Keep a session for each rank, and place them as a group | The messages stay. Moves, drains, eviction, expiry and repair would each need a transaction across shards |
| One record with a list of chunks for each rank | One commit, but eight times the entries, manifests and hints. Every reader of a record changes, and eviction must keep lists level |
| Let the ranks join their parts themselves, and one of them call | One more copy of every byte, and a channel between ranks in each adapter |
| **A block is the ranks' parts end to end, and the node joins their calls** | A barrier at each write, and parts of one length |

With the last, nothing below the dispatcher knows of ranks, and nothing that is stored changes. Parts cannot be placed apart, because they are one block.

## Choices within it

**The node computes the versions.** A version is the hash of the whole block, which no rank has. A hash of the parts' hashes would spare the node that pass,
but every verifier would then need the number of ranks, and that is nowhere in a manifest. The node hashes up to 256 KiB on its control thread, and more on up to eight others.
Each rank still hashes its own part, in vain. That is left to remove.

**Parts have one length, and the number of ranks is in the keys.** A trailer of lengths would double a block of 64 bytes, and leave room for only one block of 2 MiB in a chunk.
A suffix on the namespace would hide sessions from routers and operators. At first the number was not stored at all, and a reader with another one silently cut the same bytes elsewhere.
That is right only for a layout by KV head, so it now takes `any_ranks`. By default the client ends each key with the number. That costs an allocation for each key, which was not timed.
The vLLM adapter, whose namespace names the number and whose KV events need plain keys, and the replayer use `any_ranks`.

**Ranks may name their engine.** At first a put was joined by its keys alone, so two engines on one host could make a block that neither had written. Nothing that the node sees tells engines apart, so the name is the caller's.

**An open is no barrier.** The n-th open of each rank is the same one. A wrong guess gives the ranks different handles, so their append is `Moved`, and the count starts again.
Accepting any handle whose blocks are still listed would save that turn, but could join an abandoned attempt's part with a later attempt's.

**A search by keys waits up to 5 ms for the other ranks.** Without that, a turn of four ranks at home made 6 requests to the directory where one rank made 3, since each looked up the first new key.
With it they make no more than one rank. Keeping the first rank's answer for the others would wait for nobody, but that answer can be older than a put or a free that has returned since.

## What went wrong

- The writer padded between neighbouring blocks to save system calls. Between one rank's parts lie the other ranks', so parts are written without padding.
- A killed rank's put kept waiting at the node. The other ranks paired with it, and the restarted rank then waited alone. A call whose socket has closed is now withdrawn. The story of a killed rank found this.
- A client refuses by itself what its node is shedding. One rank doing so would keep the others waiting, so ranks always ask the node.
- vLLM's workers each had a circuit breaker. With a barrier, breakers that open at different times could make each other's trials fail for ever, and so could a queue that is one timeout behind.
  This was reasoned, not seen. The scheduler now pauses saves for all ranks (`vllm/rounds.py`).

- SGLang has no scheduler that could do so. Its ranks' pauses end at the same tick of their host's clock (`SharedPause`). A write that falls on the tick can cost one more period, which is why vLLM keeps its rounds.

## Results

`harbor --hosts 12 --load 0.3`, one seed, on a debugging build and a busy machine, so only the counts mean anything. No turn failed, and no block was wrong or missed.

| messages a turn | one rank | eight ranks |
|---|---|---|
| with sessions | 12.40 | 12.39 |
| by keys | 21.77 | 22.07 |

With `--hosts 50 --load 0.5` for 10 s, under the same conditions, they were 14.58 and 14.55. There the replayer opened its session at every turn, as the adapters do.

`workday --shrink 4`, cut after 45 s, on a quiet machine of 32 cores that ran three traces at once. No block was missed or wrong.

| seeds 941, 942 and 943 | one rank | eight ranks |
|---|---|---|
| `tail_ms` | 424, 506, 395 | 433, 491, 404 |
| median, ms | 1.7, 2.0, 1.9 | 3.1, 3.4, 3.2 |

## LMCache

Its one server stores each rank's objects in tasks of their own, in any order and grouping. So the adapter holds a rank's objects until the others' have come, for at most its timeout.

It does not use `rank=`. That joins calls from several processes, and here one process has all parts. It would take a thread for each rank, and parts of one length, which pipeline stages lack.
The ranks' objects are neighbours in one chain instead, with no copy. Eight ranks make two puts for a store, where they made sixteen, and a lookup's two searches likewise.
The price is that LMCache keeps a rank's objects locked while it waits, and that objects which only some ranks store again are dropped. It has run under vLLM with two ranks, and was not timed.

## What is left

- An engine that spans hosts has a record on each, and a policy may still move one alone.
- A rank cannot repeat a write alone. A repeat by all ranks needs room for a second copy, which one rank's repeat does not.
