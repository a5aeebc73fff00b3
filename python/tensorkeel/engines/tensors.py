"""A model's tensors for an engine's loader, as views of the node's memory that are mapped copy-on-write.

Engines give every rank each whole tensor, and a rank reads only its part, so nothing may be copied ahead.
Some models change what they are given, which the mapping allows. Some keep it, and `detach_kept` copies that.
"""

import gc
import threading
import weakref
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from typing import Any

import torch

import tensorkeel as tk
from tensorkeel.engines.checkout import SHARD_TIMEOUT_S, check_shards, tensor_entries
from tensorkeel.weights import _DTYPES


class _Lent(threading.local):
    """Each thread has its own, since another's model may still be writing to its tensors."""

    def __init__(self) -> None:
        self.shards: list[weakref.WeakValueDictionary[tuple[int, int], Any]] = []
        """For each mapping that will give no more tensors, the views behind those, by their start and end."""


_lent = _Lent()


def private_tensors(
    weights: tk.Weights, shards: Sequence[str], is_skipped: Callable[[str], bool] = lambda _: False
) -> Iterator[tuple[str, torch.Tensor]]:
    """The tensors of ``shards`` in that order, and by name within each. Each keeps the model pinned."""
    check_shards(weights, shards)
    seen = set()
    for shard in shards:
        memory = memoryview(weights._native.private_shard(shard, SHARD_TIMEOUT_S).wait())
        entries, data = tensor_entries(memory)
        header_bytes, views = len(memory) - len(data), weakref.WeakValueDictionary[tuple[int, int], Any]()
        try:
            for name, entry in sorted(entries.items()):
                if name not in seen and not is_skipped(name):
                    seen.add(name)
                    start, end = (header_bytes + offset for offset in entry["data_offsets"])
                    views[start, end] = view = memory[start:end]
                    yield name, _tensor(view, entry["dtype"], entry["shape"])
        finally:
            _lent.shards.append(views)


def emptying(tensors: deque[tuple[str, torch.Tensor]]) -> Iterator[tuple[str, torch.Tensor]]:
    """Keeps none that it has given."""
    while tensors:
        yield tensors.popleft()


@contextmanager
def failing_together(gather: Callable[[str | None], Sequence[str | None]]) -> Iterator[None]:
    """Fails on every rank if it fails on one, which would keep old weights beside the others' new ones."""
    try:
        yield
    except Exception as error:
        gather(repr(error))
        raise
    if failure := next(filter(None, gather(None)), None):
        raise ValueError(f"another rank cannot load these weights: {failure}")


def detach_kept() -> None:
    """After a load, copies in place the tensors that are still in use, so that none pins its model."""
    if any(_lent.shards):
        gc.collect()
    while _lent.shards:
        if views := dict(_lent.shards.pop()):
            next(iter(views.values())).obj.detach(list(views))


def _tensor(view: memoryview, dtype_name: str, shape: list[int]) -> torch.Tensor:
    """Its storage refers to ``view``, which so lives as long as any tensor that shares these bytes."""
    if dtype_name == "F4":  # PyTorch knows 4-bit floats only as pairs.
        dtype, shape = torch.float4_e2m1fn_x2, [*shape[:-1], shape[-1] // 2]
    elif dtype_name in _DTYPES:
        dtype = getattr(torch, _DTYPES[dtype_name])
    else:
        raise ValueError(f"tensorkeel cannot load a tensor of {dtype_name}: PyTorch has no such dtype")
    if not view:
        return torch.empty(shape, dtype=dtype, device="cpu")
    data = torch.frombuffer(view, dtype=torch.uint8)
    # Early writers did not pad the header, and kernels expect aligned elements.
    return (data.clone() if data.data_ptr() % dtype.itemsize else data).view(dtype).view(shape)
