"""Where a worker's pages lie, and the namespace that fits them."""

from typing import Any

import torch
import vllm
from vllm.v1.kv_cache_interface import MambaSpec, group_kernel_blocks, iter_layer_specs

from tensorkeel.engines import identity


def page_views(cache_config: Any, caches: dict[str, torch.Tensor]) -> list[list[torch.Tensor]]:
    """For each group, byte views ``[page, layer, ...]``, each over many layers so that there are few."""
    groups = cache_config.kv_cache_groups
    group_of = {name: index for index, group in enumerate(groups) for name in group.layer_names}
    views: list[list[torch.Tensor]] = [[] for _ in groups]
    for tensor in cache_config.kv_cache_tensors:
        layer = group_kernel_blocks(caches[tensor.layers[0]], cache_config.num_blocks)
        width = layer.element_size()
        strides = [stride * width for stride in layer.stride()]
        # In the order of memory, so that copies run over the longest stretches.
        inner = sorted([*zip(strides[1:], layer.shape[1:], strict=True), (1, width)], reverse=True)
        dimensions = [(strides[0], layer.shape[0]), (tensor.layer_stride, len(tensor.layers)), *inner]
        view = torch.empty(0, dtype=torch.uint8, device=layer.device).set_(
            layer.untyped_storage(),
            layer.storage_offset() * width,
            [size for _, size in dimensions],
            [stride for stride, _ in dimensions],
        )
        views[group_of[tensor.layers[0]]].append(view)
    return views


def namespace(config: Any, cache_config: Any, views: list[list[torch.Tensor]], rank: int) -> str:
    """The namespace of one worker. Ranks whose caches are the same, as with MLA, have the same one."""
    model, parallel = config.model_config, config.parallel_config
    weights = config.kv_transfer_config.kv_connector_extra_config.get("weights")
    if not weights and (config.load_config.load_format == "dummy" or model.model_weights):
        raise ValueError('these weights come from no local file: name them with the option "weights"')
    groups, replicas = cache_config.kv_cache_groups, cache_config.kv_tp_replicas
    modules = config.compilation_config.static_forward_context
    layers = [modules.get(name) for group in groups for name in group.layer_names]
    specs = [spec for group in groups for spec in iter_layer_specs(group.kv_cache_spec)]
    layout = {
        "vllm": vllm.__version__,
        "model": identity.model_settings(model.hf_config.to_dict()),
        # Some rotary embeddings are chosen by it.
        "max_model_len": model.max_model_len,
        "quantization": [model.quantization, getattr(model, "quantization_config", None)],
        "cache": [config.cache_config.cache_dtype, config.cache_config.kv_cache_layout],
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
    return identity.namespace(
        "vllm",
        weights or identity.weights_at(model.model, model.revision),
        dtype=model.dtype,
        block_tokens=specs[0].block_size,
        rank=f"{rank // replicas}of{parallel.world_size // replicas}",
        layout=layout,
    )


def _kernel(layer: Any) -> str:
    """What arranges the bytes inside a page. On the CPU that depends on the instruction set."""
    return f"{type(getattr(layer, 'impl', layer)).__name__} {getattr(layer, 'isa', '')}"
