# vLLM did not start on a checkout in Mistral's format

**How it showed.** A folder with `params.json`, `consolidated.safetensors` and `tekken.json` is served from disk with no flag. Its checkout was not: vLLM found no configuration.

**Cause.** vLLM recognises the format by a file called `consolidated*.safetensors`, and a checkout had none. That was on purpose: the loader preferred Hugging Face's shards where a folder has both, and those do not fit Mistral's configuration.

**Fix.** The checkout's file of headers has such a name where the version has such a shard, so vLLM decides as it does for the folder. The loader then takes the shards that fit the configuration which vLLM has read.

**Test.** `test_vllm_gets_the_tensors_that_fit_the_configuration_it_reads`. An older test required that a checkout never looks like Mistral's. It now requires that it looks as its folder does.

**Cost.** Such a checkout gets a new path and namespace once. One with both formats is now served in Mistral's, as its folder is.
