# Engines that wrote other bytes had one namespace

**How it showed.** With `--kv-cache-dtype fp8`, an MI300X writes e4m3fnuz and an MI355X e4m3fn, under one namespace. The bytes of 1, -3 and -0.0001 are read as 0.5, -1.5 and NaN.
With `nvfp4`, one kernel of vLLM orders the scales of V in two ways, by the GPU's generation. Both collisions were shown with a stand-in for the platform. No GPU was used.

**Found by.** A reading of vLLM's source against the adapter.

**Cause.** The namespace named the cache's dtype by the word on the command line, and the kernel by its class. What those mean depends on the device.

**Options.**

| | cost |
|---|---|
| Name the GPU in every namespace | Every stored cache is lost once, and an A100 and an H100 never share bf16 pages again, although those are the same |
| Name only the fp8 format where it is fnuz | Mends the two known cases at most. Old blocks of an MI300X would stay under the name that an MI355X keeps |
| **Name the platform, capability and fp8 format wherever a page is quantized** | Quantized caches are lost once. Two generations no longer share them, but those mostly choose different kernels anyway |
| Use vLLM's own hash of its configuration | It is made for compiled graphs, so it has settings that leave the pages alone, and no device |

A page counts as quantized if the flag says so, or if any layer's pages hold single bytes. The second catches sparse models, whose indexer is fp8 without being asked.

**The rest of the kind.** The fields of vLLM's configuration and the names of its variables were read for what else changes a page. Each of these is now named, but only where it is set (`vllm/variations.py`).

| missing | effect |
|---|---|
| `VLLM_ROCM_SHUFFLE_KV_CACHE_LAYOUT` | Another order within the same kernel and shape |
| `--kv-cache-dtype-skip-layers`, `indexer_kv_dtype` | Another format for some layers |
| `model_class_overrides`, the loader's options, an outside platform's `additional_config` | Other code or other tensors |
| Marlin's and Humming's variables | Another quantization of the model |
| `VLLM_VIDEO_LOADER_BACKEND` | Other frames under one hash |
| A draft's weights, quantization and cache dtype | Its layers are in the blocks |

LMCache's name for a model lacked all of those, and what a namespace learns from a worker's pages: the kernel on ROCm and for quantized pages, with the block size, the stages' layers, context parallelism,
a hybrid's states, online quantization and a disabled window. Its scheduler sees no pages and must agree with the workers, whose configuration changes during the load. So these are taken before the load, from settings alone.
A first fix left them out where the engine cannot name its weights and the server's option does.

For transformers, a folder's own code and a caller's subclass were missing: two models with one configuration and the same parameters had one namespace. Its cache has no layout that depends on the device.

**The draft.** Another draft's pages cost accepted guesses and no token. So a draft whose files cannot be told is known by its name, and is not refused as a model would be.
One within the model's own folder, as for MTP, was covered already and changes nothing.

**Test.** `test_vllm_keys.py`, and `test_a_model_with_other_code_has_another_namespace`. They start no engine. One pins the names that the last release gives an ordinary engine.

**What remains.** A list of settings is only as good as its reading, which must be repeated for each version of vLLM. Blocks that an engine with one of the new settings stored earlier lie under the ordinary name until they are evicted.
With EAGLE, the draft's last entry in a block depends on the token after it. That too costs only guesses.

**An independent attempt.** With a real vLLM on the CPU whose worker had its own process, LMCache's scheduler and worker agreed on the name with a draft model, and with an fp8 cache: each loaded 512 tokens and gave the same answer.
So did our own connector with a draft. Three pipeline stages could not be tried, since vLLM hangs with them on the CPU even without a connector.
