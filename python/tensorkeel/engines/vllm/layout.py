"""Where a worker's pages lie, and the namespace that fits them."""

from collections.abc import Callable
from functools import partial
from typing import Any

import torch
from vllm.v1.kv_cache_interface import MambaSpec, group_kernel_blocks

from tensorkeel.engines import identity
from tensorkeel.engines.vllm import releases, stamps, variations

# The others take their weights from somewhere else than the model's folder, or may.
_FORMATS_FROM_THE_FOLDER = frozenset(
    {"auto", "hf", "mistral", "pt", "npcache", "safetensors", "fastsafetensors", "instanttensor", "gguf"}
    | {"bitsandbytes", "sharded_state", "runai_streamer", "runai_streamer_sharded", "tensorkeel"}
)
# These keep each KV head where vLLM's shape of a page says. Others may treat a page as bytes of their own.
_KERNELS_BY_HEAD = frozenset({"CPUAttentionBackendImpl", "FlashAttentionImpl", "TritonAttentionImpl"})


def can_be_by_head(config: Any, cache_config: Any, caches: dict[str, torch.Tensor]) -> bool:
    """Whether the ranks' pages, head after head, are the same block whatever the number of ranks."""
    model, parallel, tensors = config.model_config, config.parallel_config, cache_config.kv_cache_tensors
    heads, left_over = divmod(model.get_total_num_kv_heads(), parallel.tensor_parallel_size)
    specs = [spec for group in cache_config.kv_cache_groups for spec in releases.specs_of(group)]
    modules = config.compilation_config.static_forward_context
    # Each rank would find scales of its own.
    quantizes = model.quantization and not getattr(model.hf_config, "quantization_config", None)
    return (
        len(tensors) == 1
        and parallel.world_size == parallel.tensor_parallel_size
        and parallel.decode_context_parallel_size == 1
        and not (left_over or quantizes or config.speculative_config or variations.is_quantized(config))
        and all(map(releases.is_plain_attention, cache_config.kv_cache_groups))
        and all(spec.dtype.itemsize > 1 for spec in specs)
        and all(
            caches[name].dim() == 4
            and caches[name].shape[1] == heads
            and _kernel(modules.get(name)).split()[0] in _KERNELS_BY_HEAD
            for name in tensors[0].layers
        )
    )


def page_views(
    cache_config: Any, caches: dict[str, torch.Tensor], by_head: bool = False
) -> list[list[torch.Tensor]]:
    """For each group, byte views ``[page, layer, ...]``, each over many layers so that there are few.

    ``by_head`` makes them ``[page, head, layer, ...]``.
    """
    groups = cache_config.kv_cache_groups
    group_of = {name: index for index, group in enumerate(groups) for name in group.layer_names}
    views: list[list[torch.Tensor]] = [[] for _ in groups]
    for tensor in cache_config.kv_cache_tensors:
        layer = group_kernel_blocks(caches[tensor.layers[0]], cache_config.num_blocks)
        width = layer.element_size()
        strides = [stride * width for stride in layer.stride()]
        pages, *inner = [*zip(strides, layer.shape, strict=True), (1, width)]
        layers = (tensor.layer_stride, len(tensor.layers))
        # In the order of memory, so that copies run over the longest stretches.
        dimensions = [pages, layers, *sorted(inner, reverse=True)]
        if by_head:
            # The kernel's blocks within a page, if those are smaller, come before the heads in vLLM's shape.
            *kernel_blocks, heads, tokens, numbers, number_bytes = inner
            dimensions = [pages, heads, layers, *kernel_blocks, tokens, numbers, number_bytes]
        view = torch.empty(0, dtype=torch.uint8, device=layer.device).set_(
            layer.untyped_storage(),
            layer.storage_offset() * width,
            [size for _, size in dimensions],
            [stride for stride, _ in dimensions],
        )
        views[group_of[tensor.layers[0]]].append(view)
    return views


def weights(config: Any) -> str | None:
    """The identity of the weights that were loaded, or `None` if their files have changed meanwhile."""
    return with_draft(config, _own_weights(config))


def with_draft(config: Any, own: str | None) -> str | None:
    """The identity of the model's ``own`` weights together with those of its draft."""
    if not (own and (draft := variations.draft_model(config))):
        return own
    drafts = identity.draft_since(stamps.before_load(draft), draft.model, draft.revision)
    return drafts and identity.digest([own, drafts])


def _own_weights(config: Any) -> str | None:
    model, load_format = config.model_config, config.load_config.load_format
    # `weights` names the weights, and so saves hashing them. Off because a name that outlives its contents
    # gives stale blocks (journal/engine-adapters.md). Set it if they come from no local file, and change it
    # with the weights. The gain was not measured.
    if name := config.kv_transfer_config.kv_connector_extra_config.get("weights"):
        return str(name)
    if load_format not in _FORMATS_FROM_THE_FOLDER or model.model_weights:
        reason = "they come from no local file"
    elif (before := stamps.before_load(model)) is None:
        reason = "VLLM_PLUGINS leaves out its plugin"
    else:
        return identity.weights_since(before, model.model, model.revision)
    raise ValueError(
        f'tensorkeel cannot tell which weights these are: {reason}. Name them with the option "weights".'
    )


def processor(config: Any) -> str | None:
    """The identity of the files by which pictures are prepared, as they are now."""
    model = config.model_config
    return identity.processor_at(model.model, model.revision) if model.multimodal_config else None


def namespaces(
    config: Any,
    cache_config: Any,
    views: list[list[torch.Tensor]],
    rank: int | None,
    processor: str | None,
) -> Callable[[str], str]:
    """Gives one worker's namespace for some weights. Ranks with the same caches, as with MLA, share it.

    Without a ``rank`` it is that of whole blocks by head, for engines with any number of ranks.
    """
    model, parallel = config.model_config, config.parallel_config
    groups, replicas = cache_config.kv_cache_groups, cache_config.kv_tp_replicas
    modules = config.compilation_config.static_forward_context
    layers = [modules.get(name) for group in groups for name in group.layer_names]
    specs = [spec for group in groups for spec in releases.specs_of(group)]
    layout = {
        "media": [processor, encoder_scales(model.multimodal_config)],
        # Some rotary embeddings are chosen by it, before vLLM fits it to the memory.
        "max_model_len": [model.max_model_len, model.original_max_model_len == -1],
        "cache": config.cache_config.kv_cache_layout,
        "layers": [tensor.layers for tensor in cache_config.kv_cache_tensors],
        "shapes": [view.shape[1:] for group in views for view in group],
        "states": [[spec.shapes, spec.dtypes] for spec in specs if isinstance(spec, MambaSpec)],
        "kernels": sorted({_kernel(layer) for layer in layers}),
        "parallel": [
            parallel.tensor_parallel_size,
            parallel.pipeline_parallel_size,
            parallel.prefill_context_parallel_size,
            parallel.decode_context_parallel_size,
            parallel.cp_kv_cache_interleave_size,
        ],
    }
    if rank is None:
        layout |= {"shapes": [view.shape[2:] for view in views[0]], "parallel": None}
    return partial(
        identity.namespace,
        "vllm",
        dtype=model.dtype,
        block_tokens=specs[0].block_size,
        # The picker looks for the namespaces of first ranks.
        rank="0ofany" if rank is None else f"{rank // replicas}of{parallel.world_size // replicas}",
        layout=layout | variations.of(config, specs) | identity.present(label=variations.label(config)),
        model=str(getattr(model, "served_model_name", "")),
    )


def encoder_scales(config: Any) -> str | None:
    """The identity of the file by which the encoder of pictures is quantized."""
    scales = config and config.mm_encoder_fp8_scale_path
    return identity.weights_at(scales) if scales else None


def _kernel(layer: Any) -> str:
    """What arranges the bytes inside a page. On the CPU that depends on the instruction set."""
    return f"{type(getattr(layer, 'impl', layer)).__name__} {getattr(layer, 'isa', '')}"
