"""What decides a page of SGLang's beyond the values of its settings, and what a hit cannot serve."""

from pathlib import Path
from typing import Any

from sglang.srt.runtime_context import (
    attention_backends,
    get_exec,
    get_model,
    get_spec,
)
from sglang.srt.utils.device import get_device_capability

from tensorkeel.engines import identity, sglang_plugin

_PLAIN_CACHES = ("float32", "float16", "bfloat16")
# SGLang records these for each slot of its pool while it computes. A loaded token would get its slot's last.
_RECORDS = ("enable_return_routed_experts", "enable_return_indexer_topk", "enable_prefill_weight_versions")


def of(dtype: str) -> dict[str, object] | None:
    """For a pool of this ``dtype``. `None` if the draft's files have changed since they were loaded."""
    diffusion = get_exec().dllm.dllm_algorithm_config
    if (draft := _draft()) is None:
        return None
    return identity.present(
        # Kernels differ in how they scale a quantized number, and in where they keep its scale.
        device=dtype not in _PLAIN_CACHES and [get_device_capability(), attention_backends()],
        diffusion=diffusion and Path(diffusion).read_text(),
        experts=bool(get_exec().moe.kt_weight_path),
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
