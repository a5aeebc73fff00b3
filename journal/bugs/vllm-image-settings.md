# Engines with other settings for pictures shared blocks

**How it showed.** An engine with `--mm-processor-kwargs`, or with a corrected processor, got blocks of another preparation of the picture.

**Found by.** The independent audit of the engines' adapters.

**Cause.** vLLM's hash of a picture covers only the request's own options.

**Fix.** The namespace covers the engine's settings for media and the processor's files. vLLM may read those again, so a request with a picture shares nothing once they have changed. SGLang's namespace has its settings too.

**Test.** `engines/tests/test_vllm_pictures.py`.

**Cost.** Engines that differ in those settings share no text either.
