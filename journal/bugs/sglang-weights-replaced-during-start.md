# SGLang hashed its weights after it had loaded them

**How it showed.** A release during a replica's start put blocks of the old weights into the namespace of the new ones.

**Found by.** The independent audit of the engines' adapters.

**Cause.** SGLang imports a backend only when it attaches it, long after the load.

**Fix.** A plugin stamps the model, its adapters and its scales before the scheduler loads them, as [for vLLM](vllm-weights-replaced-during-start.md).

**Test.** `test_sglang_identity.py::test_an_engine_that_a_release_overtakes_in_its_start_shares_nothing`.

**Cost.** Such an engine has no shared cache until it restarts. The wheel has a second entry point, without which the backend refuses.
