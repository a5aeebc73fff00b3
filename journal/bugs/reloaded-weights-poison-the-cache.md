# vLLM's own reload of weights gave wrong tokens, also on other engines

**How it showed.** One of two engines got new weights by `reload_weights`, and then a plain reset of its prefix cache. It loaded the old weights' blocks, and saved new ones under the old name. Both engines answered 5 of 5 prompts wrongly, with our connector and with LMCache.

**Found by.** An independent tester of the clients and connectors, who also wrote the fix.

**Cause.** Only a reset of the external cache made an engine leave the shared one. vLLM tells no connector of an update.

**Fix.** The engine's `reload_weights`, `start_weight_update`, `update_weights` and `set_weight_version` are wrapped, and leave the shared cache first. Only `reload_weights` has been run: the transfers need a GPU.

Another tester then showed that LMCache stores the old weights' pages under the new salt until vLLM is reset, which gave that engine wrong tokens afterwards. So each later reset changes the salt again.

**Test.** `engines/tests/test_vllm_updates.py`.

**Cost.** Such an engine shared nothing until it restarted. Now [the cache follows the weights](../cache-follows-weights.md).

**What is left.** Code of a trainer's own that changes weights with none of these calls cannot be seen. It must reset the cache, as [the documents](../../docs/training.md) say.
