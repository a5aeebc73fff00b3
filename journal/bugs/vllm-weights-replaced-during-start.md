# vLLM hashed its weights after it had loaded them

**How it showed.** A release during a replica's start put blocks of the old weights into the namespace of the new ones.

**Found by.** The independent audit of the engines' adapters.

**Cause.** vLLM makes the connector after the load, and the connector hashed whatever the path then led to.

**Fix.** The plugin takes a stamp (device, inode, size and time of change of each file and link) when the configuration is made, and on other hosts when the worker is. If it differs before or after hashing on any rank, the engine shares nothing. Comparing times with the process's start was rejected: it misses renamed parents and mounts, and trusts a file server's clock.

**Test.** `test_vllm_identity.py`, and `python/tests/test_engine_identity.py` for the ways to replace files.

**Cost.** Such an engine has no shared cache until it restarts. Without the plugin, `weights` must be set. Two of vLLM's methods are wrapped. All namespaces change once.
