"""What a reload has made of a model. vLLM's succeeds even where it has left tensors as they were."""

from collections.abc import Iterator
from contextlib import contextmanager
from functools import cache, wraps
from types import NoneType
from typing import Any
from weakref import WeakKeyDictionary

import torch

from tensorkeel.engines import identity
from tensorkeel.engines.fingerprints import hash_of, hashes_of
from tensorkeel.engines.vllm.changes import WRITTEN_BY_STEPS

_packed: WeakKeyDictionary[torch.nn.Module, str | None] = WeakKeyDictionary()
"""The hashes of the weights that the CPU's kernels have taken out of their layers."""
_views: WeakKeyDictionary[torch.nn.Module, set[str]] = WeakKeyDictionary()
"""By layer, the buffers that were made as views of a parameter."""


class Reload:
    """Follows one reload of ``model``. It shows that a tensor is old, and never that all are right."""

    def __init__(self, model: torch.nn.Module) -> None:
        self._model = model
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
        return not has_own_step and all(is_plain(*it) for it in self._is_full.items())


def before_first_load(model: torch.nn.Module) -> None:
    """Notes what can no longer be seen once the weights are in their kernels' form."""
    _hash_before_packing()
    _repack_tied_heads()
    _views.update({layer: names for layer in model.modules() if (names := _views_in(layer))})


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

    pack = utils.dispatch_cpu_unquantized_gemm

    @wraps(pack)
    def hash_and_pack(layer: torch.nn.Module, remove_weight: bool) -> None:
        if remove_weight:
            _packed[layer] = hash_of(layer.weight)
        pack(layer, remove_weight)

    utils.dispatch_cpu_unquantized_gemm = hash_and_pack


@cache
def _repack_tied_heads() -> None:
    """On the CPU a head computes from a packed copy, which a reload leaves old if the head is tied."""
    from vllm.model_executor.layers.vocab_parallel_embedding import ParallelLMHead
    from vllm.model_executor.model_loader.reload import inplace, layerwise

    finalize = inplace.finalize_layerwise_reload

    def is_skipped(layer: torch.nn.Module) -> bool:
        info = layerwise.get_layerwise_info(layer)
        return hasattr(layer, "cpu_linear") and info.can_load() and not info.load_numel

    @wraps(finalize)
    def finalize_and_repack(model: torch.nn.Module, config: Any) -> None:
        heads = [it for it in model.modules() if isinstance(it, ParallelLMHead) and is_skipped(it)]
        finalize(model, config)
        for head in heads:
            head.quant_method.process_weights_after_loading(head)

    inplace.finalize_layerwise_reload = finalize_and_repack
