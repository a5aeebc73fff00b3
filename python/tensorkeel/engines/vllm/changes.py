"""Notices changes of a worker's model, other than those that its own steps make."""

from collections.abc import Iterator
from typing import Any

import torch

from tensorkeel.engines.fingerprints import Watch, digest_of
from tensorkeel.engines.patches import Patches

WRITTEN_BY_STEPS = frozenset(
    {"topk_indices_buffer", "topk_completion_counter"}
    # These tables grow with the largest picture or sound so far.
    | {"pe", "pos_embed", "temporal_pos_embed", "freqs_cis", "freqs_cache"}
)
"""The names of such buffers."""
# Where a layer, or one of these, keeps the object that computes for it.
_KERNELS = ("impl", "quant_method", "scheme", "kernel", "router")
_SHAPING = ("sliding_window", "top_k", "renormalize", "is_neox_style")


class Changes:
    """Compares a worker's model with what it is now."""

    def __init__(self, worker: Any) -> None:
        self._worker, self._state = worker, _State(worker, has_experts=True)
        # A balancer moves the experts among the ranks at any step.
        self._watch = Watch(_State(worker, has_experts=not worker.vllm_config.parallel_config.enable_eplb))
        self._digest = digest_of(self._state)
        self._patches = Patches()
        self._code, self._numbers = self._makeup()

    def digest(self, *, thorough: bool = False, afresh: bool = False) -> str | None:
        """Of its tensors. `None` if they cannot be read, or it has changed in a way that none can name."""
        if self._watch.has_changed(thorough=thorough) or afresh:
            self._digest = digest_of(self._state)
        code, numbers = self._makeup()
        return self._digest if self._code == code and self._numbers <= numbers else None

    def _makeup(self) -> tuple[list[object], set[tuple[str, str, str]]]:
        model = self._worker.get_model()
        parts = dict(part for layer in model.named_modules() for part in _with_kernels(*layer))
        return [_code_of(model), self._patches.of(set(map(type, parts.values())))], _numbers_of(parts)


class _State(torch.nn.Module):
    """The tensors to be watched, all as parameters."""

    def __init__(self, worker: Any, has_experts: bool) -> None:
        super().__init__()
        self._worker, self._has_experts = worker, has_experts
        buffers, dtype = worker.get_model().named_buffers(), worker.vllm_config.model_config.dtype
        # The first step that is not compiled casts these.
        self._uncast = {name for name, it in buffers if name.endswith("cos_sin_cache") and it.dtype != dtype}

    def named_parameters(self, *_: Any, **__: Any) -> Iterator[tuple[str, Any]]:
        model = self._worker.get_model()
        buffers = [it for it in model.named_buffers() if it[0].rpartition(".")[2] not in WRITTEN_BY_STEPS]
        for name, tensor in (*model.named_parameters(), *buffers):
            if not (tensor.is_meta or name in self._uncast) and (
                self._has_experts or ".experts." not in name
            ):
                yield name, tensor

    def get_submodule(self, target: str) -> Any:
        return self._worker.get_model().get_submodule(target)


def _code_of(model: Any) -> list[object]:
    """Its layers' classes and hooks."""
    return [
        [type(layer), vars(layer).get("forward"), *layer._forward_pre_hooks, *layer._forward_hooks]
        for layer in model.modules()
    ]


def _with_kernels(path: str, part: object) -> Iterator[tuple[str, object]]:
    yield path, part
    for name in _KERNELS:
        if hasattr(kernel := vars(part).get(name), "__dict__") and f":{name}" not in path:
            yield from _with_kernels(f"{path}:{name}", kernel)


def _numbers_of(parts: dict[str, object]) -> set[tuple[str, str, str]]:
    """Such as scales. The private ones follow from tensors, and steps count in some integers."""
    return {
        (path, name, repr(value))
        for path, part in parts.items()
        for name, value in vars(part).items()
        if (isinstance(value, float) and not name.startswith("_")) or name in _SHAPING
    }
