# Following vLLM's releases, and what a label replaces

## The problem

An independent tester (a model) found that vLLM 0.34 died at its first request, and that 0.35 and 0.36 did not start. Nothing checked the release, and the tests had only 0.32, the last with a build for the CPU.
The same tester measured 80 ms to the first token of an idle engine against 28 without us. Nearly all of that was the look for changed weights, which four known wrong answers escaped anyway.

## Releases

| option | for | against |
|---|---|---|
| Bound the version | One line | Each release of vLLM needs one of ours, although most break nothing |
| Let each patch turn its feature off | The engine always starts | Most patches guard right answers. Without the one for resets, a reload poisons the cache |
| **Check names at the start, and refuse** | A harmless release just runs. A harmful one says why, before a request | A name that stays and changes its meaning passes |

`releases.py` has the check, and each difference as a function. Differences go by what a release has, not by its number.
Later releases are tested as their Python over the kernels of 0.32, with Triton's interpreter. That takes eight seconds to install.

Of vLLM's functions we replaced 29, and then 18. A plain server for text had 22 of them, and has 7. Gone are the wrappers of both kinds of step, of adding a request, of resuming, of adapters and versions,
of the warm-up, of a reload's end, and of three of `MultiConnector`'s methods, two of which 0.32 still needs. The rest have no public counterpart in 0.36: it tells a connector neither of `collective_rpc`, nor of a reset before it refuses that, nor how a picture was named.

Now it is 17, against a goal of 14. The workers' greetings go by `collective_rpc`, so 0.32's `MultiConnector` is left alone. Noting pictures' names in `hash_kwargs` saved one more on 0.32, and lost all their hits on 0.36, which hashes elsewhere. It was taken back.
One was added, [for the gap between tokens](lookups-between-steps.md#from-the-thread-that-reads-requests). Five would go if prompts with embeddings shared nothing and `MultiConnector` were refused, and no user would gain by that.

What 0.36 offers:

| | |
|---|---|
| `supports_transfer_polling`, `may_load_async` | Set |
| `on_kv_cache_ready` | Not needed. With a cache that grows after the warm-up, vLLM makes the connector only once its size is final. The registration with the driver relaxes its thread's capture mode instead, which also covers 0.32 and later captures |
| `kv_hints` | Not read. vLLM defines only an envelope, and no action |
| Hashes that cover a draft's next tokens | The last checkpoint goes by their count |

Wrong guesses: a function that `collective_rpc` runs is given a wrapper of the worker, so the first search for foreign classes found none, and its test failed.
0.36's direct reload refuses the CPU's packed weights with or without us, so the tests reload by layers.

## What the connector costs

`engines/connector_cost.py`, in ms, on four cores of a machine at a load of 90. So only large differences count. The column for 98f251a8 is the tester's, on another day.

| | 98f251a8: with us, alone | now: with us, alone |
|---|---|---|
| first token, idle engine | 80, 28 | 31.4, 30.1 |
| first token, 100,000 tokens that vLLM holds | 215, 130 | 262 (186 to 301), 248 (209 to 386) |
| p99 gap between tokens, five arrivals a second | 39, 21 | 37.5, 25.5 |

The second row cannot be measured on such a machine. With three engines taking 30 turns in rotation, the medians were 198 ms with us, and 183 and 197 for two without. The fastest turns were 114, 110 and 126.
Timing the connector's own calls in four such turns gave 1 to 4 ms before the step, and under 0.5 ms in it. The third row is [now 8% over](lookups-between-steps.md#from-the-thread-that-reads-requests).

At 167a1bc2 it ran once on eight idle cores without AVX-512.

| ms | vLLM alone | with us | goal |
|---|---|---|---|
| first token, idle | 27.0 | 31.4 | 5 more: met |
| with 100,000 tokens that vLLM holds | 171 (140 to 223) | 172 (146 to 210) | 10 more: met, within that noise |
| p99 gap | 20.2 | 22.8 | 10% more: **missed**, at 13% |

What is left of the gap is the connector's own work in vLLM's threads: 0.6 ms in a step of one request, and 1.2 in one of 64.

## Places, siblings and shares

- A request that finds all sixteen places taken looks with a fetch limit of 0. If nothing is shed, that is its answer. A new prompt beside 24 slow fetches took 0.03 s, as alone, and had taken 4 s.
  Counting by `prefix_len` first would have cost each request a round trip, and cannot tell local blocks from remote ones.
- With streams that wait by progress, all of 40 sessions that need 20 s of the link hit. Nine had.
- A request waits for another's load only if they have half of the longer in common. Waiting for any common first block would put a short request behind a long one with the same system prompt.
- No estimate of how soon computing would be is made. `fetch_limit` remains the owner's way to say that.
- Replicas each check a share, and the scheduler compares what they read. An independent tester (a model) saw that a second try compared nothing, so versions are now compared on every load.

## Which model this is

A look cannot be right: a write can come and go between two. So the rule is now about who can write. A plain server's weights change only by a call to its core, and all tensors are read after each.
An engine that runs code from outside the known libraries shares only under a `label`, which is part of its namespace. So its owner's mistake reaches no plain engine.

The option `weights` could have been that name. It replaces the hash of the files, though, and vLLM drops it after a switch. A label adds to what is derived, and so takes no protection away.

transformers always runs in its caller's process. It keeps its look, which now reads everything, and needs a label only for foreign classes. The walk over their attributes is gone.
