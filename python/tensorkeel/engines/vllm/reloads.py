"""What a reload has made of a model. vLLM's succeeds even where it has left tensors as they were."""

from collections.abc import Iterator
from contextlib import contextmanager
from functools import cache
from types import NoneType
from typing import Any
from weakref import WeakKeyDictionary

import torch
from vllm.platforms import current_platform

from tensorkeel.engines import identity
from tensorkeel.engines.fingerprints import hash_of, hashes_of
from tensorkeel.engines.vllm import releases

WRITTEN_BY_STEPS = frozenset(
    {"topk_indices_buffer", "topk_completion_counter"}
    # These tables grow with the largest picture or sound so far.
    | {"pe", "pos_embed", "temporal_pos_embed", "freqs_cis", "freqs_cache"}
)
"""The names of such buffers."""
_packed: WeakKeyDictionary[torch.nn.Module, str | None] = WeakKeyDictionary()
"""The hashes of the weights that the CPU's kernels have taken out of their layers."""
_views: WeakKeyDictionary[torch.nn.Module, set[str]] = WeakKeyDictionary()
"""By layer, the buffers that were made as views of a parameter."""


class Reload:
    """Follows one reload of ``model``. It shows that a tensor is old, and never that all are right."""

    def __init__(self, model: torch.nn.Module) -> None:
        self._model, self._is_by_layer = model, releases.reloads_by_layer(model)
        self._is_full: dict[torch.nn.Module, bool] = {}
        """Of each layer that has been loaded, whether it got as many numbers as it has room for."""
        self._resumed: set[torch.nn.Module] = set()
        """The layers that a failed load has begun. vLLM counts on from there, and drops the rest."""

    @contextmanager
    def following(self) -> Iterator[None]:
        from vllm.model_executor.model_loader.reload import layerwise

        process = layerwise._layerwise_process
        self._resumed = {it for it in self._model.modules() if layerwise.get_layerwise_info(it).load_numel}

        def note_and_process(layer: torch.nn.Module, info: Any) -> None:
            self._is_full[layer] = info.load_numel >= info.load_numel_total
            process(layer, info)

        layerwise._layerwise_process = note_and_process
        try:
            yield
        finally:
            layerwise._layerwise_process = process

    def left_out(self, lacked_tensors: bool) -> list[str]:
        """The tensors that it has not filled. A gap is padding, unless the version ``lacked_tensors``."""
        from vllm.model_executor.layers.attention import is_deferred_attention_layer
        from vllm.model_executor.layers.vocab_parallel_embedding import VocabParallelEmbedding
        from vllm.model_executor.model_loader.reload.meta import SKIP_LOAD_TENSORS

        if not self._is_by_layer:
            return []
        layers = [
            layer
            for layer, is_full in self._is_full.items()
            if is_full or not lacked_tensors or isinstance(layer, VocabParallelEmbedding)
        ]
        layers += filter(is_deferred_attention_layer, self._model.modules())
        filled = {id(it) for layer in {*layers} - self._resumed for it in layer.parameters(recurse=False)}
        names = [
            name
            for name, it in self._model.named_parameters()
            if id(it) not in filled and name.rpartition(".")[2] not in SKIP_LOAD_TENSORS
        ]
        for path, layer in self._model.named_modules():
            if layer in _views:
                names += [f"{path}.{name}" for name in _views[layer] - _views_in(layer)]
        return names

    def is_verbatim(self) -> bool:
        """Whether each layer has been filled with its slice of the version, and has not converted that."""
        from vllm.model_executor.layers.linear import UnquantizedLinearMethod
        from vllm.model_executor.layers.vocab_parallel_embedding import UnquantizedEmbeddingMethod

        def is_plain(layer: torch.nn.Module, is_full: bool) -> bool:
            method = type(getattr(layer, "quant_method", None))
            is_padded = method is UnquantizedEmbeddingMethod
            return is_padded or (is_full and method in (NoneType, UnquantizedLinearMethod))

        has_own_step = hasattr(self._model, "process_weights_after_loading")
        return self._is_by_layer and not has_own_step and all(is_plain(*it) for it in self._is_full.items())


def before_first_load(model: torch.nn.Module) -> None:
    """Notes what can no longer be seen once the weights are in their kernels' form."""
    if current_platform.is_cpu():
        _hash_before_packing()
    _views.update({layer: names for layer in model.modules() if (names := _views_in(layer))})


def repack_heads(model: torch.nn.Module) -> None:
    """On the CPU a head computes from a packed copy, which a reload leaves old if the head is tied."""
    from vllm.model_executor.layers.vocab_parallel_embedding import ParallelLMHead

    for head in model.modules():
        if isinstance(head, ParallelLMHead) and hasattr(head, "cpu_linear"):
            head.quant_method.process_weights_after_loading(head)


def contents(model: torch.nn.Module) -> str:
    """The identity of its parameters and buffers, which other engines can compare."""
    hashes = hashes_of(model, buffers=True)
    hashes |= {f"{path}.weight": _packed[layer] for path, layer in model.named_modules() if layer in _packed}
    for name, _ in model.named_buffers():
        if name.rpartition(".")[2] in WRITTEN_BY_STEPS:
            del hashes[name]
    return identity.digest({name.replace(".base_layer.", "."): it for name, it in hashes.items()})


def _views_in(layer: torch.nn.Module) -> set[str]:
    def address(tensor: torch.Tensor) -> int:
        return int(tensor.untyped_storage().data_ptr())

    return {
        name
        for name, buffer in layer.named_buffers(recurse=False)
        if buffer._is_view() and any(address(buffer) == address(it) for it in layer.parameters())
    }


@cache
def _hash_before_packing() -> None:
    from vllm.model_executor.layers import utils

    def hash_and_pack(pack: releases.Call, layer: torch.nn.Module, remove_weight: bool) -> None:
        if remove_weight:
            _packed[layer] = hash_of(layer.weight)
        pack(layer, remove_weight)

    releases.replace(utils, "dispatch_cpu_unquantized_gemm", hash_and_pack)
