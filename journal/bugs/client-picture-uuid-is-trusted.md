# Two clients' names for pictures met in the shared cache

**How it showed.** Clients of two engines called different pictures `image-1`. The second was answered about the first's.

**Found by.** An independent tester (a model).

**Cause.** vLLM takes a client's `uuid` for the picture's hash, and our keys are vLLM's.

**Fix.** The server replaces a `uuid` by the hash of what came with it, and remembers that for requests which send only the name. Any hash that the server has not made becomes private to it (`vllm/media.py`). Where that code is not in the path, requests with pictures share nothing.

**Test.** `test_a_picture_goes_by_its_contents_whatever_its_client_calls_it`.

**Cost.** A picture with a `uuid` is hashed like any other. Engines with `--ec-transfer-config` no longer share requests with pictures.
