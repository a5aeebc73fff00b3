# Routers

The `sessions` policy moves sessions, and no router followed. Our KV events were the connector's guess: what it had saved, less what would no longer fit.

## What vllm-router really wants

We gave the real vllm-router 0.2.0 two stub workers and hand-made events, and counted where ten equal requests went.

| the event | to that worker |
|---|---|
| with tokens, as `GPU`, `CPU` or `STORAGE` | 10 of 10 |
| without tokens, or with wrong ones | about half. The router also forgets **all** that the worker had announced before |

We had hoped that hashes would do, since the router computes the same chain and vLLM's own offloading sends such placeholders. It checks the tokens against the hashes.

Three more things stood between a move and a router that follows it.

- **An idle engine publishes nothing.** vLLM asks a connector for events after a step, and the target of a move is the idlest engine. A thread now shares vLLM's publisher,
  which it gets through the public factory. A second publisher would not do, since a router takes one stream for each worker.
- **The source still has the blocks.** Its GPU earns 1.0 and its spare 0.8, against the new home's 0.8. So spares are announced as `STORAGE`, and the GPU's copy is withdrawn.
  With real engines the router then followed 10 moves of 10, and none of 10 while the GPU's copy stayed announced. Both say less than the truth. Evicting the GPU's copy would be truthful, but needs the scheduler's thread and throws away a hit.
  At first we withdrew it when a block went from home to spare. A test moved a session before the follower had seen it at home, and a full node evicts a spare at once.
  The follower sees states and not steps, so the rule now goes by the state.
- **The target has never seen the tokens.**

| where tokens could travel | |
|---|---|
| in the block | Atomic, but each block would be a page and a tail, which breaks the large copies to the GPU |
| in the key | Keys have 256 bytes, which is too few for blocks of 64 tokens |
| put by the source when a session leaves | Free for ordinary turns, but a draining node refuses puts, and the source may be dead |
| **put after each turn, in another namespace** | One `prefix_len` and one small put a turn, on the events' thread. `free` does not reach them |

## The node's side

A queue for each subscriber needs a bound, and then a second mechanism for when it overflows. Instead the residency table stamps each entry when its tier changes, and keeps only
the latest stamp. A follower asks for what is newer than its cursor, and gets the present state. The log is never larger than the table, a slow follower has no gap, and a first
listing is the same request from the start. With no follower there is no log, and a turn pays one untaken branch for each change to an entry.

The table has no keys for an evicted chunk. Reading them from the drives would cost a read for each chunk at every start of an engine, so the client remembers those that it has seen.

| on a shared machine, with chunks of two blocks | processor time |
|---|---|
| the node lists 150,000 blocks | 24 ms, in answers of 4,096 entries and keys |
| the node answers that nothing has changed | 36 µs, twenty times a second |
| storing tokens after a turn of 6,000 blocks, none of them new | 0.35 ms on the node, and 2.9 ms on the events' thread |
| announcing a moved session of 6,000 blocks | 50 to 80 ms on that thread, over 0.3 to 0.4 s |
| announcing 150,000 blocks after an engine's start | 2.4 s, over 5 s |

The same run showed that the events' connection mapped all of the node's memory into the scheduler. It now connects lightly.

## A test that outran the router

The test of moves once saw a request go to the former engine. It waited until its own indexer had the events, which asks the engine's replay socket. The router has a subscription of its own, which its task reads when it next runs.
Nothing ordered the two, and before that read the former engine scores 1.0 against nothing. The test now also waits until the router's log shows those batches applied. It still demands ten moves of ten, each at the first try.
With the router paused during each move, 4 requests of 20 went to the former engine without that wait, and none of 20 with it.

## The picker

- It is in Rust, in the one binary. The crate `envoy-types` took 50 s of processor time to compile, for the twenty messages that we use, so those are declared by hand, as etcd's are.
- Gateways send bodies in full duplex. Envoy then keeps no copy, and cannot go on without the picker. The picker speaks both, and the example buffers.
- The example first retried only requests that had not been sent. A killed engine keeps its sockets for a moment, and the test of its death got a 503. It now retries any reset before the answer begins.
- Through Envoy, with stubs for engines, 1,000 sessions and up to 512 callers, all of 40,000 requests went to their homes. The picker took 0.11 ms of processor time for a body of 4 kB
  and 0.69 ms for one of 400 kB, and at most 107 MB. That was at 4,900 and 1,600 to 2,000 requests a second.

## Long bodies hung

The example first showed the picker the first 8 MiB of a body (`BUFFERED_PARTIAL`), so that no request was too long. The test with 12 MiB then hung once, on a busy machine.
With stub engines and a picker that was paused at random, 7 of 600 such requests got no answer in 3 s, and 5 of 13 that were just over the limit. Envoy's own timeout of 1 s for the picker did not end them,
so the fault seems to be Envoy's. With `BUFFERED` and a limit of 24 MiB, none of 800 hung. The price is that a longer body is refused.
