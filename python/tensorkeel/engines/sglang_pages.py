"""Copies between blocks of the layer and pages in SGLang's host pools."""

import ctypes
import os
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor, wait
from itertools import islice
from typing import Any, NamedTuple

import torch

import tensorkeel as tk

# One thread checks and copies about 5 GB a second. It copies this much from the processor's cache.
_SHARE_BYTES = 4 << 20
_STORED_BYTES = 128 << 20
_copiers = ThreadPoolExecutor(min(8, len(os.sched_getaffinity(0))), "tensorkeel-copy")


class Stretches(NamedTuple):
    """A block that lies in these flat tensors of ``uint8``, one after the other."""

    parts: Sequence[torch.Tensor]

    @property
    def nbytes(self) -> int:
        return sum(part.nbytes for part in self.parts)

    def read(self, room: torch.Tensor) -> Any:
        return (torch.cat(list(self.parts), out=room) if len(self.parts) > 1 else self.parts[0]).numpy()

    def write(self, block: torch.Tensor) -> None:
        torch.split_with_sizes_copy(block, [part.nbytes for part in self.parts], out=list(self.parts))


class FlatPage(NamedTuple):
    """A block that is a pool's page from the slot ``start`` on, which is ``like`` that tensor."""

    pool: Any
    start: int
    like: torch.Tensor

    @property
    def nbytes(self) -> int:
        return int(self.like.nbytes)

    def read(self, room: torch.Tensor) -> Any:
        return self.pool.get_data_page(self.start).flatten().view(torch.uint8).numpy()

    def write(self, block: torch.Tensor) -> None:
        self.pool.set_from_flat_data_page(self.start, block.view(self.like.dtype))


Place = Stretches | FlatPage


def stretches(pool: Any, indices: torch.Tensor) -> list[torch.Tensor]:
    """Those of these pages. A pool that only numbers the pages of others has none."""
    addresses, sizes = pool.get_page_buffer_meta(indices) or ((), ())
    if not addresses:
        return []
    start, end = min(addresses), max(addresses) + max(sizes)
    memory = torch.frombuffer((ctypes.c_ubyte * (end - start)).from_address(start), dtype=torch.uint8)
    return [memory[at - start : at - start + size] for at, size in zip(addresses, sizes, strict=True)]


def count_blocks(page: Sequence[torch.Tensor], max_bytes: int) -> int:
    """How many blocks such a page makes. It is two where that saves gathering keys and values."""
    enough = range(min(2, len(page)), len(page))
    return next((it for it in enough if max(b.nbytes for b in in_blocks(page, it)) <= max_bytes), len(page))


def in_blocks(page: Sequence[torch.Tensor], count: int) -> list[Stretches]:
    """Each has about as many of its stretches."""
    return [Stretches(page[len(page) * at // count : len(page) * (at + 1) // count]) for at in range(count)]


def read(places: Sequence[Place], width: int) -> Iterator[list[Any]]:
    """The blocks of some pages at a time, which have ``width`` each. The next batch may overwrite them."""
    sizes = [place.nbytes for place in places[:width]]
    pages = min(max(1, _STORED_BYTES // sum(sizes)), len(places) // width)
    rooms = torch.empty(pages * sum(sizes), dtype=torch.uint8).split(sizes * pages)
    for at in range(0, len(places), len(rooms)):
        yield [place.read(room) for place, room in zip(places[at:], rooms, strict=False)]


def fill(places: Sequence[Place], blocks: Iterator[tk.Block]) -> int:
    """Checks and copies the next blocks as they arrive, up to one that is damaged. It says how many."""
    step, shares = max(1, _SHARE_BYTES // places[0].nbytes), []
    try:
        for at in range(0, len(places), step):
            if arrived := list(islice(blocks, min(step, len(places) - at))):
                shares.append(_copiers.submit(_fill, places[at : at + step], arrived))
    finally:
        # SGLang may give the pages away as soon as we return.
        wait(shares)
    filled = 0
    for share in shares:
        filled += share.result()
        if share.result() < step:
            break
    return filled


def _fill(places: Sequence[Place], blocks: Sequence[tk.Block]) -> int:
    filled = 0
    with torch.inference_mode():
        for place, block in zip(places, tk.checked(blocks), strict=False):
            if block.nbytes != place.nbytes:
                break
            place.write(torch.from_dlpack(block))
            filled += 1
    return filled
