# Decodes that waited for a prefiller blocked all requests

**How it showed.** Behind 96 prompts with `do_remote_prefill`, an ordinary request waited half a minute on an idle engine.

**Found by.** The independent audit of the engines' adapters.

**Cause.** They took all 16 places for finds, and a request waited for a place without a bound.

**Fix.** They get at most half. A request that has had no place for `timeout` waits for no prefiller, and is computed if there is still none.

**Test.** `engines/tests/test_vllm_waits.py`.

**Cost.** Such a request may neither load nor save.
