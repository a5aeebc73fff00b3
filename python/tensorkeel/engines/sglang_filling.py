"""Fails a load that leaves a parameter as it was. SGLang's models skip unknown tensors without a word.

Loaders write through ``.data``, from any thread, and a new version may have a parameter's old values. So the
start of each part that must be filled gets a mark before the load, and no mark may be left after it.
"""

import re
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import accumulate
from typing import Any
from weakref import WeakKeyDictionary, WeakSet

import torch

# A parameter's name, and the index of the first row of one expert or one projection.
Part = tuple[str, tuple[int, ...]]

_INTEGERS = {1: torch.int8, 2: torch.int16, 4: torch.int32, 8: torch.int64}
_MARK, _MARKED_ELEMENTS = 0x7A5C_3B1D_69E4_27F3, 16
# By class, the layers that SGLang makes and never calls. No checkpoint has their weights.
_UNUSED = {"FalconH1HybridAttentionDecoderLayer": ("q_norm", "k_norm")}

_filled_at_first: WeakKeyDictionary[torch.nn.Module, set[Part]] = WeakKeyDictionary()
_partly_checked: WeakSet[torch.nn.Module] = WeakSet()


@contextmanager
def filling(model: torch.nn.Module, config: Any, stages: int) -> Iterator[None]:
    """Around a load of all of ``model``. ``config`` is SGLang's `ModelConfig`."""
    starts, known = _starts(model), _filled_at_first.get(model)
    before = {part: start.clone() for part, start in starts.items()}
    if known is None:
        needed = {part for part in starts if _is_needed(model, part[0], config, stages)}
    else:
        needed = known & starts.keys()
    for part in needed:
        starts[part].fill_(_mark(starts[part]))
    del starts  # A loader may replace a parameter, and count on its memory being freed.
    try:
        yield
    finally:
        after = {part: it for part, it in _starts(model).items() if _is_like(it, before.get(part))}
        unfilled = [part for part in needed & after.keys() if (after[part] == _mark(after[part])).all()]
        for part in unfilled:
            after[part].copy_(before[part])
    if names := sorted({name for name, _ in unfilled}):
        raise ValueError(
            f"tensorkeel cannot load {config.model_path}: no tensor that SGLang knows fills all of "
            f"{names[0]}, one of {len(names)} such parameters. Publish the folder that save_pretrained writes"
        )
    if known is None:
        _filled_at_first[model] = {
            part for part, start in after.items() if part in needed or not start.equal(before[part])
        }
    elif known - after.keys():
        _partly_checked.add(model)


def sees_every_gap(model: torch.nn.Module) -> bool:
    """A later load is not checked where a kernel has given a parameter another name or shape."""
    return model not in _partly_checked


def _is_needed(model: torch.nn.Module, name: str, config: Any, stages: int) -> bool:
    """Biases may be optional, and some models have weights that they never use."""
    path = name.split(".")
    if not path[-1].endswith(("weight", "weight_packed")):
        return False
    owners = [model.get_submodule(".".join(path[:end])) for end in range(len(path))]
    if any(part in _UNUSED.get(type(owner).__name__, ()) for owner, part in zip(owners, path, strict=True)):
        return False
    if any(getattr(owner, "is_kv_shared_layer", False) for owner in owners):
        return False
    if stages > 1:
        return bool(re.search(r"model\.layers\.\d", name))
    return "lm_head" not in path or has_own_head(config)


def has_own_head(config: Any) -> bool:
    is_untied = config.is_generation and not getattr(config.hf_text_config, "tie_word_embeddings", True)
    return is_untied and not getattr(config.hf_config, "tie_word_embeddings", 0)


def _starts(model: torch.nn.Module) -> dict[Part, torch.Tensor]:
    """Views, as integers. Scales are left out, since their loaders read what they had."""
    starts = {}
    for name, parameter in model.named_parameters():
        if "scale" in name.rpartition(".")[2] or torch.nn.parameter.is_lazy(parameter):
            continue
        data = parameter.data
        if type(data) is not torch.Tensor or data.is_meta or not data.numel():
            continue
        data = torch.atleast_1d(data).view(_INTEGERS[data.itemsize])
        # After the first load, LoRA wraps layers, and some wrappers have the weight under their own name.
        module = model.get_submodule(name.rpartition(".")[0])
        for row in _first_rows(getattr(module, "base_layer", module), name, data.shape):
            starts[re.sub(r"\.base_layer(?=\.\w+$)", "", name), row] = data[row][:_MARKED_ELEMENTS]
    return starts


def _first_rows(module: torch.nn.Module, name: str, shape: torch.Size) -> list[tuple[int, ...]]:
    if len(shape) == 3 and (experts := re.search(r"\.w(13|2)_", name)):
        rows = (0, shape[1] // 2) if experts[1] == "13" else (0,)
        return [(expert, row) for expert in range(shape[0]) for row in rows]
    sizes = [size for size in getattr(module, "output_partition_sizes", ()) if size]
    if len(shape) == 2 and sum(sizes) == shape[0]:
        return [(row,) for row in accumulate(sizes[:-1], initial=0)]
    return [(0,) * (len(shape) - 1)]


def _mark(start: torch.Tensor) -> int:
    return _MARK >> (64 - 8 * int(start.itemsize))


def _is_like(one: torch.Tensor, other: torch.Tensor | None) -> bool:
    return other is not None and (one.shape, one.dtype, one.device) == (
        other.shape,
        other.dtype,
        other.device,
    )
