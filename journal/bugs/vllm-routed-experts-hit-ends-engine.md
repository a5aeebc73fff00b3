# A hit ended an engine that returns routed experts

**How it showed.** With `--enable-return-routed-experts`, the first request that found another engine's blocks ended the server.

**Found by.** A search for what users of other caches have met.

**Cause.** vLLM keeps each block's routing in a store beside its own cache, and takes for granted that a cached block has one. It refuses its own connectors for prefill and decode with that flag, by their names.

**Options.**

| | |
|---|---|
| Load only for requests whose `routed_experts_prompt_start` lies beyond the hit | Unsafe: the blocks enter vLLM's cache, where the next request finds them |
| Store the routing with the blocks | It would keep the hits. It needs a second kind of block, and writes into a private store of the worker. Not built: the flag is for training, whose engines leave the shared cache at their first update anyway |
| Refuse the engine | A fleet's one set of flags would no longer start it |
| **Serve without the shared cache, and say so** | As where prefix caching is off |

**The rest of the kind.** A hit through LMCache has the same hole, so the plugin turns it into a miss.
SGLang records routed experts, the indexer's choices and the weights' version for each slot of its pool, while it computes. By reading, a loaded token would get what its slot last held, with no error. With any of those three flags the backend shares nothing.
Prompt log-probabilities and pooling by token were right already: vLLM marks such requests, and SGLang shortens their lookups.

**Test.** `test_vllm_keys.py` and `test_sglang_identity.py`, without engines.
