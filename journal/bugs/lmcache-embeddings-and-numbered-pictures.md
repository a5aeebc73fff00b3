# Through LMCache, a request got the cache of other embeddings or of another picture

**How it showed.** A request with `prompt_embeds` got 512 tokens of an unrelated one from another host. With `--no-enable-prefix-caching --mm-processor-cache-gb 0`,
an engine answered about the picture that another engine had been shown.

**Found by.** An independent tester of the clients and connectors.

**Cause.** LMCache hashes tokens, which are zeros for embeddings. With both flags, vLLM names a picture by a counter that begins anew in each engine.
The plugin salted neither. By reading: vLLM's own copy of the connector hashes no picture at all, and `--hf-config-path` and `--config-format` were not in the model's name.

**Fix.** Embeddings get a salt from their contents and the engine, and so do pictures under vLLM's copy. A numbered picture gets a random one. The name covers the two flags.

**Test.** `test_lmcache_identity.py`: embeddings with real engines, and the rest without.

**Cost.** Such requests share nothing with other engines. The scheduler hashes a request's embeddings once.
