"""What changes the meaning of a cached byte, for our namespaces and for LMCache's names.

That is all of `settings`, and those that count only in some engines or in part.
"""

from collections.abc import Sequence
from typing import Any

import torch
import vllm
from vllm import envs
from vllm.platforms import current_platform
from vllm.v1.kv_cache_interface import AttentionSpec

from tensorkeel.engines import identity
from tensorkeel.engines.vllm import settings

_PLAIN_CACHES = (None, "auto", "float16", "bfloat16")
# These decide only how quickly the same tensors are read.
_LOADER_TUNING = frozenset(
    {"enable_multithread_load", "num_threads", "enable_weights_track"}
    | {"concurrency", "distributed", "memory_limit"}
)
_ROCM_KERNELS = ("", "_MHA", "_MLA", "_UNIFIED_ATTENTION")


def of(config: Any, specs: Sequence[Any] = ()) -> dict[str, object]:
    """``specs`` are those of a worker's layers, which a model may quantize without being asked."""
    model, loader = config.model_config, config.load_config.model_loader_extra_config
    has_bytes = any(isinstance(spec, AttentionSpec) and spec.dtype.itemsize == 1 for spec in specs)
    return settings.in_effect(config) | identity.present(
        vllm=vllm.__version__,
        model=identity.model_settings(model.hf_config.to_dict()),
        device=(has_bytes or is_quantized(config)) and _device(),
        loader_options=isinstance(loader, dict) and {it: loader[it] for it in loader.keys() - _LOADER_TUNING},
        draft=_draft(config),
    )


def label(config: Any) -> str | None:
    """The owner's name for whatever else the engine computes with. See `follower`."""
    return str(config.kv_transfer_config.kv_connector_extra_config.get("label") or "") or None


def of_tensors(config: Any, model: torch.nn.Module) -> str:
    """Which weights a worker has, and what decides how it divides and arranges them."""
    # Settings that change no page may still leave a tower out, or divide it otherwise.
    shapes = {name.replace(".base_layer.", "."): list(it.shape) for name, it in model.named_parameters()}
    parallel = config.parallel_config
    shares = [parallel.tensor_parallel_size, parallel.world_size, envs.VLLM_PP_LAYER_PARTITION]
    if config.model_config.is_moe:
        shares += [parallel.enable_expert_parallel, parallel.data_parallel_size, parallel.data_parallel_rank]
        shares += [parallel.expert_placement_strategy, parallel.eplb_config.num_redundant_experts]
    kernels = [
        config.kernel_config,
        _device(),
        torch.cpu.get_capabilities() if current_platform.is_cpu() else 0,
    ]
    return identity.digest(
        [of(config), config.model_config.max_model_len, bool(config.lora_config), shares, kernels, shapes]
    )


def without_pages(config: Any) -> dict[str, object]:
    """As `of`, with what a namespace learns from a worker's pages. LMCache's scheduler sees none."""
    model, parallel, cache = config.model_config, config.parallel_config, config.cache_config
    attention, common = config.attention_config, of(config)
    # A sparse model's indexer is quantized by default, and ROCm's kernels arrange even plain pages.
    is_arranged = "device" in common or hasattr(model.hf_text_config, "index_topk")
    kernels = [attention.backend, attention.backend_per_kind]
    if current_platform.is_rocm():
        is_arranged = True
        kernels += [getattr(envs, f"VLLM_ROCM_USE_AITER{name}") for name in _ROCM_KERNELS]
    contexts = [parallel.prefill_context_parallel_size, parallel.decode_context_parallel_size]
    return common | identity.present(
        kernels=is_arranged and [_device(), kernels],
        stages=parallel.pipeline_parallel_size > 1 and envs.VLLM_PP_LAYER_PARTITION,
        contexts=contexts != [1, 1] and contexts,
        states=model.is_hybrid
        and [cache.mamba_cache_dtype, cache.mamba_ssm_cache_dtype, envs.VLLM_SSM_CONV_STATE_LAYOUT],
    )


def draft_model(config: Any) -> Any:
    """The configuration of a draft that has layers in the blocks, and files of its own."""
    if not _has_draft_layers(config):
        return None
    draft, model = config.speculative_config.draft_model_config, config.model_config
    return None if draft.model == model.model and draft.revision in (None, model.revision) else draft


def _has_draft_layers(config: Any) -> bool:
    return bool(config.speculative_config and config.speculative_config.uses_draft_kv_cache())


def _draft(config: Any) -> dict[str, object]:
    if not _has_draft_layers(config):
        return {}
    speculation = config.speculative_config
    draft = speculation.draft_model_config
    return identity.present(
        method=draft_model(config) and speculation.method,
        quantization=draft.quantization != config.model_config.quantization and [draft.quantization],
        cache=speculation.kv_cache_dtype,
        # With `extract_hidden_states`, the pages hold the outputs of these layers.
        sources=getattr(draft.hf_config, "eagle_aux_hidden_state_layer_ids", None),
    )


def is_quantized(config: Any) -> bool:
    drafts = config.speculative_config.kv_cache_dtype if _has_draft_layers(config) else None
    return any(dtype not in _PLAIN_CACHES for dtype in (config.cache_config.cache_dtype, drafts))


def _device() -> list[object]:
    """`fp8` is another format on an MI300X, and the order of `nvfp4`'s scales goes by the generation."""
    platform = current_platform
    return [platform.device_name, platform.get_device_capability(), platform.fp8_dtype()]
