"""vLLM's server, with prefix caching for DeepSeek V4. On a processor without AMX, vLLM turns that off.

Its dummy weights are large enough for each token to depend on its context.
The processes that vLLM spawns import this module again.
"""

import runpy

from vllm.model_executor.model_loader import dummy_loader
from vllm.platforms.cpu import CpuPlatform

_update, _fill = CpuPlatform.check_and_update_config, dummy_loader.initialize_single_dummy_weight


def _update_but_caching(config):
    _update(config)
    config.cache_config.enable_prefix_caching = config.scheduler_config.enable_chunked_prefill = True


def _fill_widely(parameter, *_, **__):
    low, high = (0.5, 1.5) if parameter.dim() == 1 else (-0.2, 0.2)
    _fill(parameter, low, high, parameter.numel())


dummy_loader.initialize_single_dummy_weight = _fill_widely
CpuPlatform.check_and_update_config = staticmethod(_update_but_caching)
if __name__ == "__main__":
    runpy.run_module("vllm.entrypoints.openai.api_server", run_name="__main__")
