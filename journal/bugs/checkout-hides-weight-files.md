# vLLM served another model from a checkout than from its folder

**How it showed.** An embedding model lost its Sentence-Transformers Dense module: the cosine between the two embeddings of one text was 0.09. A model whose configuration ties
its embeddings lost its own `lm_head`, and all tokens differed. Nothing was logged.

**Found by.** An independent tester of the clients and connectors.

**Cause.** A checkout had no weight files. vLLM reads some outside its loader, and takes their absence for an answer. From the shards' headers it also learns
the dtype, and which layers are quantized.

**Fix.** A checkout has one file with the headers of all shards at its top. It also has the modules that `modules.json` names, `adapters/`, and other weight files of up to 64 MiB
beside the shards. Files called `consolidated*` stay out, since vLLM would then expect Mistral's format.

**Test.** `test_loaders.py` asks vLLM's own functions about a checkout.

**Cost.** Those files take space on disk. A checkout gets a new path and namespace once.

**What remains.** A later vLLM might read a file above 64 MiB from another place. In 0.32 only MiMo's audio tokenizer does, and it raises if the file is absent.
