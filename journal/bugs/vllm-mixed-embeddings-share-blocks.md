# Prompts that mix tokens and embeddings shared blocks

**How it showed.** Two prompts had the same tokens and embeddings, and differed in the mask that says which of the two counts. The second got the first's blocks, and another answer than alone.

**Found by.** A search for what users of other caches have met.

**Cause.** vLLM hashes token 0 where an embedding counts, and leaves the mask out. So a real token 0 looks like an embedding. The embeddings' dtype is left out too.

**Options.**

| | why not |
|---|---|
| Share nothing of a request with a mask | A request without one can still hit such pages in vLLM's own cache, and we would save them under its keys. Chats with embeddings would lose the cache |
| Add the mask to our keys alone | The same: vLLM's cache mixes the two, and we would spread that under keys that look right |
| **Add mask and dtype to vLLM's own hash** | It wraps a private function. If that is renamed, the engine fails at its start |

**Fix.** The last (`vllm/embeddings.py`), under our connector and under LMCache's. A block's hash has only its own part of the mask, so prompts share blocks up to where they differ.

**The rest of the kind.** Of a request's other fields, pictures, salts and adapters are hashed or bypass the cache. Token types reach only encoders, which have no cache.
SGLang refuses `input_embeds` while it caches, and keeps requests with overridden embeddings out of its tree. In transformers, any unknown argument ends the sharing.
A client's own `uuid` for a picture was [a bug of its own](client-picture-uuid-is-trusted.md).

**Test.** `test_keys_cover_where_embeddings_count_and_their_dtype`.

**Cost.** Stored blocks of prompts with embeddings are missed once. No other key changes.
