"""Unusual settings of SGLang that change what a cached byte means, or that a hit cannot serve.

Each is named only where it applies. An engine that has none of them keeps its namespace, and so its cache.
"""

import os
from pathlib import Path
from typing import Any

from sglang.srt.runtime_context import (
    attention_backends,
    get_exec,
    get_memory,
    get_model,
    get_parallel,
    get_spec,
)
from sglang.srt.utils.device import get_device_capability

from tensorkeel.engines import identity, sglang_plugin

_PLAIN_CACHES = ("float32", "float16", "bfloat16")
_VARIABLES = (
    # These rearrange a page, and SGLang's tag for its format does not tell.
    *("SGLANG_AITER_KV_CACHE_LAYOUT", "SGLANG_USE_FIA_NZ"),
    # These change what is computed.
    *("SGLANG_FP8_IGNORED_LAYERS", "SGLANG_FP4_IGNORED_LAYERS"),
    *(
        "SGLANG_SKIP_SOFTMAX_PREFILL_THRESHOLD_SCALE_FACTOR",
        "SGLANG_SKIP_SOFTMAX_DECODE_THRESHOLD_SCALE_FACTOR",
    ),
    *("SGLANG_IMAGE_MAX_PIXELS", "SGLANG_RESIZE_RESAMPLE"),
)
# SGLang records these for each slot of its pool while it computes. A loaded token would get its slot's last.
_RECORDS = ("enable_return_routed_experts", "enable_return_indexer_topk", "enable_prefill_weight_versions")


def of(dtype: str) -> dict[str, object] | None:
    """For a pool of this ``dtype``. `None` if the draft's files have changed since they were loaded."""
    memory, parallel, diffusion = get_memory(), get_parallel(), get_exec().dllm.dllm_algorithm_config
    if (draft := _draft()) is None:
        return None
    return identity.present(
        # Kernels differ in how they scale a quantized number, and in where they keep its scale.
        device=dtype not in _PLAIN_CACHES and [get_device_capability(), attention_backends()],
        variables=identity.present(**{name: os.environ.get(name) for name in _VARIABLES}),
        grid=identity.present(
            heads=memory.hicache_storage_head_partition, layers=memory.hicache_storage_layer_partition
        ),
        sharding=identity.present(
            layout=parallel.cp_kv_layout and [parallel.cp_kv_layout, parallel.cp_strategy],
            layers=parallel.enable_dsa_cache_layer_split,
            pages=parallel.enable_kv_cache_sharding,
        ),
        diffusion=diffusion and Path(diffusion).read_text(),
        draft=draft,
    )


def record_of_each_token() -> str | None:
    """The flag by which the engine reports on prompt tokens what only computing them tells."""
    features = get_exec().features
    return next((f"--{name.replace('_', '-')}" for name in _RECORDS if getattr(features, name)), None)


def _draft() -> dict[str, Any] | None:
    """SGLang may pack a draft's layers into the model's pages."""
    speculation, weights = get_spec(), ""
    if path := sglang_plugin.draft_path():
        before = sglang_plugin.process.stamps.get(path)
        if (
            found := identity.draft_since(before, path, speculation.speculative_draft_model_revision)
        ) is None:
            return None
        weights = f"{speculation.speculative_algorithm} {found}"
    quantization = speculation.speculative_draft_model_quantization
    return identity.present(
        weights=weights,
        quantization=speculation.speculative_algorithm
        and quantization != get_model().quantization
        and [quantization],
        cache=speculation.speculative_draft_kv_cache_dtype,
    )
