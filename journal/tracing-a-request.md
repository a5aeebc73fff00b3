# Tracing a request

**The problem.** An independent evaluation (by a model) could not explain one slow or missed request: no id reached the node. It also found "tokens saved" at 109,536 where engines had loaded 54,048.

| question | chosen | instead of |
|---|---|---|
| How does the id travel? | In each call, with the trace context and the time at which the call was made | A hash, which cannot be searched by the header that a user knows, since vLLM adds a prefix and a suffix. A table of ids that one message fills, which a reconnection would lose |
| Who has the record? | The engine's node. `explain` asks all members | Sending it to an owner, at a message for each turn |
| What is a record? | The [calls' waits](the-main-job.md#how-waits-are-recorded), added up by the kind of call | A list of calls, which grows with a request's saves |
| Which are kept? | The latest, the latest that were denied something, and each that has a call among the slow | Only the rings of calls, which keep a slow request's resolve and drop its open |
| How does the node learn what was loaded? | `checked` counts, and the release carries the sum | A call in each of four adapters, and one more message |
| How are spans sent? | OTLP's JSON through `reqwest`, which the binary had: about 150 lines, and no new crate | `opentelemetry-otlp` with its SDK. It was not built or timed. Our spans have ended and have their parents and times, so little of an SDK would be used |
| Which collector tests that? | `otel-tui` from conda-forge, which has the Collector's OTLP receiver (0.144) and shows what it took | The plain Collector, of which neither Debian nor conda-forge has a package. conda-forge's Jaeger is 1.31, from before it took OTLP |

The replayer's turns carry ids too, so the benchmarks pay what engines pay.

**The cost** was measured with 3,000 small turns a run, alternately with and without ids, on three nodes of a test build and a busy machine.
The engine's node took 759, 773 and 689 µs of processor time a turn with ids, and 710, 726 and 757 without, so any difference is within the noise. It sent 5.2 to 5.3 messages a turn with ids, and 5.1 to 5.3 without. Its heap grew from 1.6 MB to 3.8 in the first run with ids, and to 3.9 by the third.

**Wrong guesses.**

- `explain session` was to say why a request's session was empty. But a turn makes the session again, and then only its new holders are asked. Now all nodes are.
- A put whose only holder had died was told as "never stored". A search noted a loss only if the key had a hint, and a chain's first key needs none. `tensorkeel_lost_key_blocks_total` had left those out too.
- vLLM was thought to pass on `traceparent` always. It does so only if its own tracing is on.
- A client kept its call's whole deadline, and the inline id made each handle about 130 bytes larger. It now keeps the deadline without the id.
- The first answer said "loaded 0" while the release was still waiting for a call to carry it, for up to 100 ms.

**A paused node** showed no wait at all, since a call's record began when it was read. So a traced call now says when it was made, and `socket` is a cause.
