"""Copies between blocks of the layer and an engine's paged cache, on the CPU or on a CUDA GPU.

On a GPU each copy is a launch, so blocks do not go to their pages one by one. One call fills a staging
buffer on the device, and one scatter takes that to the pages while the next is filled. What is not registered
with the driver goes through a ring of pinned buffers first.
"""

import ctypes
import logging
from collections.abc import Callable, Generator, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext, suppress
from typing import TYPE_CHECKING, Any

import torch

import tensorkeel as tk
from tensorkeel import _native
from tensorkeel.engines import dma, staging

if TYPE_CHECKING:
    from tensorkeel.engines.kernels import Scatter

STAGING_BYTES = 32 << 20

logger = logging.getLogger("tensorkeel")


class Pages:
    """A paged cache, given as groups of ``uint8`` views whose first dimension is the page.

    A block of a group is that page of each of its views, one after another. Its contents are opaque. Any
    thread may copy, which makes the cache's device its current one.

    If a group's blocks have several pages, its ``slots`` say which of those each view takes. Calls then name
    the pages of one block after those of the other.

    With ``check_on_device`` the scatter also hashes, in the groups whose layout allows that.
    """

    def __init__(
        self,
        groups: Sequence[Sequence[torch.Tensor]],
        slots: Mapping[int, Sequence[int]] = {},
        *,
        # It takes the hashing of loads off the processors, and covers the last copy too. Off because it has
        # never run on a GPU (journal/into-the-gpu.md). Turn it on where `engines/dma_copy.py` shows a gain.
        check_on_device: bool = False,
    ) -> None:
        self.block_bytes: list[int] = block_bytes(groups)
        self.registrar: dma.Registrar | None = None
        self.copier = dma.BatchCopier()
        self._groups = list(map(_in_words, groups))
        self._slots = [slots.get(group, [0] * len(views)) for group, views in enumerate(groups)]
        self._widths = [max(own, default=0) + 1 for own in self._slots]
        self._device = next(view for views in groups for view in views).device
        if self._device.type not in ("cpu", "cuda"):
            raise ValueError(f"caches on {self._device.type} are not supported")
        self._staging_bytes = max(STAGING_BYTES, *self.block_bytes)
        self._inward = staging.Lane(self._device, 2, self._staging_bytes)
        # A save waits for the node, which takes a buffer far more slowly than the bus gives it.
        self._outward = staging.Lane(self._device, 1, self._staging_bytes)
        self._ring = staging.Ring(self._device, self._staging_bytes) if self._on_gpu else None
        self._scatters = [
            _scatter_for(views) if check_on_device and width == 1 else None
            for views, width in zip(groups, self._widths, strict=True)
        ]

    def mark(self) -> Any:
        """The work that this thread has queued on the device so far, for a copy to wait for."""
        return self._inward.end_of()

    def load(
        self,
        group: int,
        blocks: Sequence[tk.Block],
        pages: Sequence[int],
        after: Any,
        share: tuple[int, int] = (0, 1),
    ) -> None:
        """Overwrites ``pages``, and returns when the bytes are there. Raises `tk.Miss` if a block is damaged.

        Each batch is checked while the one before it crosses the bus. ``share`` is as for `tk.checked`.
        A check on the device ends only after the pages have been written.
        """
        if len(blocks) * self._widths[group] != len(pages):
            raise ValueError(f"{len(blocks)} blocks cannot fill {len(pages)} pages")
        lane, scatter, hashed = self._inward, self._scatters[group], []
        with self.registrar.held() if self.registrar else nullcontext(), lane.taken(pages, after) as indices:
            for positions, buffer, rows in self._batches(group, len(blocks), lane):
                batch = _native.Batch(blocks[positions], rows.shape[1])
                hasher = scatter if scatter and scatter.can_hash(batch.pieces) else None
                with lane.using(buffer, lane.bus):
                    self._stage(batch, rows, None if hasher else share)
                with lane.using(buffer, lane.kernels):
                    if hasher:
                        hashed.append((batch, hasher.queue(rows, indices[positions], batch.pieces)))
                    else:
                        for view, at, part in self._columns(group, indices, positions, rows):
                            view.index_copy_(0, at, part)
            for batch, digests in hashed:
                batch.confirm(digests.cpu().numpy().tobytes())

    def read(self, group: int, pages: Sequence[int], after: Any) -> list[Any]:
        """A buffer with each block of these pages."""
        lane, size, count = self._outward, self.block_bytes[group], len(pages) // self._widths[group]
        blocks = staging.pinned(count * size, self._device).view(count, size)
        with lane.taken(pages, after) as indices:
            for batch, buffer, rows in self._batches(group, count, lane):
                with lane.using(buffer, lane.kernels):
                    for view, at, part in self._columns(group, indices, batch, rows):
                        torch.index_select(view, 0, at, out=part)
                with lane.using(buffer, lane.bus):
                    blocks[batch].copy_(rows, non_blocking=True)
        return list(blocks.numpy())

    def read_ahead(self, group: int, pages: Sequence[int], after: Any) -> Generator[list[Any], None, None]:
        """As `read`, in batches that bound the memory. The next is read while the caller stores this one.

        No page is read once the generator has ended or been closed.
        """
        step = self._staging_bytes // self.block_bytes[group] * self._widths[group]
        batch = self.read(group, pages[:step], after)
        with ThreadPoolExecutor(1, "tensorkeel-read") as reader:
            for at in range(step, len(pages), step):
                coming = reader.submit(self.read, group, pages[at : at + step], after)
                yield batch
                batch = coming.result()
        if batch:
            yield batch

    def follow(self, arena: Callable[[], tk.Arena | None]) -> None:
        """From now on keeps registered for DMA whatever ``arena`` gives, if there is a GPU. Call it once."""
        if self._on_gpu:
            self.registrar = dma.Registrar(arena, self._device.index or 0)

    def close(self) -> None:
        """Undoes the registration, and ends the threads. Nothing may be loaded afterwards."""
        for helper in (self.registrar, self._ring):
            if helper is not None:
                helper.close()

    @property
    def _on_gpu(self) -> bool:
        return bool(self._device.type == "cuda")

    def _stage(self, batch: _native.Batch, rows: torch.Tensor, share: tuple[int, int] | None) -> None:
        """Queues the copy to ``rows`` on the bus. Without a ``share`` nothing is checked."""
        stretches = batch.stretches(dma.PART_BYTES)
        if self._ring and not (self.registrar and self.registrar.covers(*stretches)):
            self._ring.copy(batch, rows, share)
            return
        if share:
            batch.check(share)
        if not (self._on_gpu and self.copier.copy(*stretches, rows.data_ptr(), self._inward.bus.cuda_stream)):
            _copy(*stretches, rows)

    def _batches(
        self, group: int, count: int, lane: staging.Lane
    ) -> Iterator[tuple[slice, staging.Buffer, torch.Tensor]]:
        """As many pages at a time as can be staged: their positions, a buffer, and its row for each."""
        size = self.block_bytes[group]
        step = self._staging_bytes // size
        for at in range(0, count, step):
            buffer = next(lane.buffers)
            yield slice(at, at + step), buffer, buffer.data[: min(step, count - at) * size].view(-1, size)

    def _columns(
        self, group: int, indices: torch.Tensor, batch: slice, rows: torch.Tensor
    ) -> Iterator[tuple[torch.Tensor, torch.Tensor, torch.Tensor]]:
        """Each view, with its pages of the ``batch`` and the columns of ``rows`` that belong to it."""
        views, by_slot = self._groups[group], indices.view(-1, self._widths[group])[batch].unbind(1)
        columns = rows.view(views[0].dtype).split([view.shape[1:].numel() for view in views], dim=1)
        for view, slot, part in zip(views, self._slots[group], columns, strict=True):
            yield view, by_slot[slot], part.unflatten(1, view.shape[1:])


def block_bytes(groups: Sequence[Sequence[torch.Tensor]]) -> list[int]:
    """The size of a block of each group."""
    return [sum(view[0].numel() for view in views) for views in groups]


def copy_blocks(blocks: Sequence[tk.Block], rows: torch.Tensor) -> int:
    """Checks blocks and queues their copies to ``rows``, up to any that is damaged. It says how many.

    ``rows`` is contiguous, of ``uint8``, and has a row for each block. Keep the blocks until they are there.
    """
    if len(blocks) != len(rows):
        raise ValueError(f"{len(blocks)} blocks cannot fill {len(rows)} rows")
    step = max(1, STAGING_BYTES // rows.shape[1])
    for at in range(0, len(blocks), step):
        sound = tk.checked(batch := blocks[at : at + step])
        _copy(*_native.Batch(sound, rows.shape[1]).stretches(dma.PART_BYTES), rows[at : at + len(sound)])
        if len(sound) < len(batch):
            return at + len(sound)
    return len(blocks)


def _scatter_for(views: Sequence[torch.Tensor]) -> "Scatter | None":
    from tensorkeel.engines.kernels import Scatter

    try:
        return Scatter(views) if views else None
    except ValueError as error:
        logger.warning("tensorkeel: the processors check some blocks in place of the device: %s", error)
        return None


def _copy(addresses: Sequence[int], sizes: Sequence[int], rows: torch.Tensor) -> None:
    at, target = 0, rows.view(-1)
    for address, size in zip(addresses, sizes, strict=True):
        source = torch.frombuffer((ctypes.c_ubyte * size).from_address(address), dtype=torch.uint8)
        target[at : at + size].copy_(source, non_blocking=True)
        at += size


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
