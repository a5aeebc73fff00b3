# LMCache's keys name a model by its path, and no LoRA adapter

**How it showed.** A request with an adapter got the plain model's objects from another host. After a release, a server kept the old identity, or gave the new one to an old engine.

**Cause.** The server sees only a hash of tokens, a path and a salt.

**Fix.** The plugin for vLLM gives requests with an adapter a salt of their own. The server stops sharing a model whose files have changed since it started. Still open: a server that restarts after a release, under an engine that does not, sees exactly what it would see of a new engine.

**Test.** `engines/tests/test_lmcache_identity.py`, where the open case is expected to fail.

**Cost.** The salt needs the wheel beside vLLM, and applies whatever LMCache's second level is. A model that is copied in after the server's start needs a restart, or `weights`. Each call looks at the files' times.
