# LMCache's keys name a model by its path, and no LoRA adapter

**How it showed.** A request with an adapter got the plain model's objects from another host. After a release, a server kept the old identity, or gave the new one to an old engine.

**Found by.** The independent audit of the engines' adapters, by reading, for the adapters. Who found the rest is not recorded.

**Cause.** The server sees only a hash of tokens, a path and a salt. It hashed the files at that path, which say nothing of what an engine has loaded.

**Fix.** The plugin for vLLM adds the loaded weights to the model's name, and gives a salt of their own to requests with an adapter, and to all after a reset of the connector. The server reads no files. It shares nothing of an engine without the plugin, unless `weights` and `no_lora` say what that would have said.

A first fix had the server watch the files. That failed for a server that restarts after a release under an engine that does not, and it left engines without the plugin mixing their adapters.

The plugin then still shared objects among engines with other overrides of the configuration. Those are now part of the name, as are the loader, the data types and the quantization. And a request that had been looked up before a reset stored the new weights' objects with its old salt. It now stores nothing.

Reading found two more. The name left out how pictures are prepared, and the maximum length, which can choose a rotary embedding. It now has both, so engines that ask for different lengths share nothing. And a request that had been looked up before a reset could still load the old weights' objects. Its lookup now counts as a miss. Unit tests show both; neither was reproduced with a running engine.

**Test.** `engines/tests/test_lmcache_identity.py`.

**Cost.** The wheel must be beside vLLM, or those options set. Names and salts change whatever LMCache's second level is, so what it holds is missed once, and engines with and without the plugin share nothing. Each engine hashes its weights at the start. LMCache's own memory still mixes the adapters of an engine without the plugin, as it does without us.
