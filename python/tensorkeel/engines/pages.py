"""Copies between blocks of the layer and an engine's paged cache, on the CPU or on a CUDA GPU.

On a GPU each copy is a launch, so blocks do not go to their pages one by one. Neighbours in the node's memory
go to a staging buffer on the device in one copy, and one scatter takes the buffer to the pages.
"""

import ctypes
import logging
import threading
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from itertools import groupby
from typing import Any

import torch

import tensorkeel as tk
from tensorkeel.engines.dma import Registration

STAGING_BYTES = 32 << 20

logger = logging.getLogger("tensorkeel")


class Pages:
    """A paged cache, given as groups of ``uint8`` views whose first dimension is the page.

    A block of a group is that page of each of its views, one after another. Its contents are opaque. Any
    thread may copy.
    """

    def __init__(self, groups: Sequence[Sequence[torch.Tensor]]) -> None:
        self.block_bytes: list[int] = [sum(view[0].numel() for view in views) for views in groups]
        self._groups = list(map(_in_words, groups))
        self._device = groups[0][0].device
        if self._device.type not in ("cpu", "cuda"):
            raise ValueError(f"caches on {self._device.type} are not supported")
        staging_bytes = max(STAGING_BYTES, *self.block_bytes)
        self._inward, self._outward = _Lane(self._device, staging_bytes), _Lane(self._device, staging_bytes)
        self._registered: tk.Arena | None = None
        self._registration: Registration | None = None

    def mark(self) -> Any:
        """The work that this thread has queued on the device so far, for a copy to wait for."""
        return torch.cuda.current_stream(self._device).record_event() if self._on_gpu else None

    def load(self, group: int, blocks: Sequence[tk.Block], pages: Sequence[int], after: Any) -> None:
        """Overwrites ``pages``, and returns when the bytes are there."""
        if len(blocks) != len(pages):
            raise ValueError(f"{len(blocks)} blocks cannot fill {len(pages)} pages")
        with self._inward.taken(after) as staging:
            for batch, indices, rows in self._batches(group, pages, staging):
                copy_blocks(blocks[batch], rows)
                for view, part in _parts(self._groups[group], rows):
                    view.index_copy_(0, indices, part)

    def read(self, group: int, pages: Sequence[int], after: Any) -> list[Any]:
        """A buffer with the block of each page."""
        shape = len(pages), self.block_bytes[group]
        blocks = torch.empty(shape, dtype=torch.uint8, device="cpu", pin_memory=self._on_gpu)
        with self._outward.taken(after) as staging:
            for batch, indices, rows in self._batches(group, pages, staging):
                for view, part in _parts(self._groups[group], rows):
                    torch.index_select(view, 0, indices, out=part)
                blocks[batch].copy_(rows, non_blocking=True)
        return list(blocks.numpy())

    def expect_blocks_from(self, arena: tk.Arena | None) -> None:
        """Registers the arena for DMA, if there is a GPU and this has not been tried yet."""
        if not self._on_gpu or arena is None:
            return
        # Registration must not change under a load that relies on it.
        with self._inward.taken(None):
            if self._registered is not None and self._registered.address == arena.address:
                return
            torch.cuda.current_stream().synchronize()  # Gives this thread its context.
            self._registered = arena
            try:
                self.close()
                self._registration = Registration(arena)
            except OSError as error:
                logger.warning("tensorkeel: loads to the GPU will be staged, which is slower: %s", error)

    def close(self) -> None:
        """Undoes the registration. No load may be under way."""
        registration, self._registration = self._registration, None
        if registration is not None:
            registration.close()

    @property
    def _on_gpu(self) -> bool:
        return bool(self._device.type == "cuda")

    def _batches(
        self, group: int, pages: Sequence[int], staging: torch.Tensor
    ) -> Iterator[tuple[slice, torch.Tensor, torch.Tensor]]:
        """As many pages at a time as can be staged: their positions, their numbers, and a row for each."""
        size = self.block_bytes[group]
        indices, step = torch.tensor(pages, dtype=torch.int64, device=self._device), len(staging) // size
        for at in range(0, len(pages), step):
            some = indices[at : at + step]
            yield slice(at, at + step), some, staging[: len(some) * size].view(-1, size)


class _Lane:
    """One direction of copies: its staging buffer and, on a GPU, its stream. For one thread at a time."""

    def __init__(self, device: torch.device, staging_bytes: int) -> None:
        self._lock = threading.Lock()
        self._staging = torch.empty(staging_bytes, dtype=torch.uint8, device=device)
        self._stream = torch.cuda.Stream(device) if device.type == "cuda" else None

    @contextmanager
    def taken(self, after: Any) -> Iterator[torch.Tensor]:
        """The buffer. What is queued meanwhile waits for ``after``, and is done when this ends."""
        # Tensors that were made in inference mode can be changed only in it.
        with self._lock, torch.inference_mode():
            if self._stream is None:
                yield self._staging
                return
            with torch.cuda.device(self._stream.device), torch.cuda.stream(self._stream):
                if after is not None:
                    self._stream.wait_event(after)
                try:
                    yield self._staging
                finally:
                    self._stream.synchronize()


def copy_blocks(blocks: Sequence[tk.Block], rows: torch.Tensor) -> None:
    """Queues one copy to ``rows`` for each stretch of adjacent blocks. Keep the blocks until it is done."""
    count, size = rows.shape
    sources = list(map(torch.from_dlpack, blocks))
    if [source.nbytes for source in sources] != [size] * count:
        raise ValueError(f"these are not {count} blocks of {size} bytes")
    # Within a stretch, each block gives the same address for row 0.
    for origin, stretch in groupby(range(count), lambda row: sources[row].data_ptr() - row * size):
        first, *rest = stretch
        memory = (ctypes.c_ubyte * (size * (1 + len(rest)))).from_address(origin + first * size)
        source = torch.frombuffer(memory, dtype=torch.uint8).view(-1, size)
        rows[first : first + len(source)].copy_(source, non_blocking=True)


def _parts(views: Sequence[torch.Tensor], rows: torch.Tensor) -> Iterator[tuple[torch.Tensor, torch.Tensor]]:
    """Each view, with the columns of ``rows`` that belong to it."""
    columns = rows.view(views[0].dtype).split([view.shape[1:].numel() for view in views], dim=1)
    for view, part in zip(views, columns, strict=True):
        yield view, part.unflatten(1, view.shape[1:])


def _in_words(views: Sequence[torch.Tensor]) -> list[torch.Tensor]:
    """The same memory in elements of eight bytes if it is so aligned, since a scatter moves one at a time."""
    merged = []
    for view in views:
        while view.dim() > 2 and view.stride(-2) == view.stride(-1) * view.shape[-1]:
            view = view.flatten(-2)
        merged.append(view)
    with suppress(RuntimeError):
        return [view.view(torch.int64) for view in merged]
    return merged
