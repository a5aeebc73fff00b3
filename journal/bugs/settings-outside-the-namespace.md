# More settings that decide the bytes were in no namespace

**How it showed.** By reading: SGLang's scales counted by their path, and its Mamba states by their size. `tensorizer` and `remote_instance` load weights that are not the folder's.

**Found by.** The independent audit of the engines' adapters, by reading.

**Cause.** The namespaces listed too little, and took every format but `dummy` for the folder's.

**Fix.** Scales count by contents, and states by dtype. The load format counts, and only formats that are known to read the folder need no `weights`.

**Test.** `test_sglang_identity.py` and `test_vllm_identity.py`, without engines, since these settings do not run on the CPU.

**Cost.** Other formats are refused without `weights`.
