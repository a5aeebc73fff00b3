"""A scatter of blocks into pages that also computes their XXH3-128, in Triton. It has never run on a GPU.

Within each KiB, XXH3 only adds terms up. So each KiB is reduced to eight words on its own while it is moved,
and only the mixing of those words is serial.
"""
# Triton takes annotations for types of its own.
# mypy: allow-untyped-defs, allow-incomplete-defs, allow-untyped-decorators

import math
import struct
from collections.abc import Sequence
from typing import Any

import numpy
import torch
import triton
import triton.language as tl

_UNIT_BYTES = 1024
_TILE_UNITS, _WARPS, _PROGRAMS = 32, 8, 264
_CHAINS, _UNROLLED = 4, 16
# These are constants of XXH3's specification.
_SECRET = bytes.fromhex(
    "b8fe6c3923a44bbe7c01812cf721ad1cded46de9839097db7240a4a4b7b3671fcb79e64eccc0e578825ad07dccff7221"
    "b8084674f743248ee03590e6813a264c3c2852bb91c300cb88d0658b1b532ea371644897a20df94e3819ef46a9deacd8"
    "a8fa763fe39c343ff9dcbbc7c70b4f1d8a51e04bcdb45931c89f7ec9d9787364eac5ac8334d3ebc3c581a0fffa1363eb"
    "170ddd51b7f0da49d316552629d4689e2b16be587d47a1fc8ff8b8d17ad031ce45cb3a8f95160428afd7fbcabb4b407e"
)
_PRIMES = [0x9E3779B185EBCA87, 0xC2B2AE3D27D4EB4F, 0x165667B19E3779F9, 0x85EBCA77C2B2AE63, 0x27D4EB2F165667C5]
_START = [0xC2B2AE3D, *_PRIMES[:4], 0x85EBCA77, _PRIMES[4], 0x9E3779B1]


class Scatter:
    """For one group of `Pages`' views. Raises `ValueError` if their layout does not suit it."""

    def __init__(self, views: Sequence[torch.Tensor]) -> None:
        found = list(map(_stretches, views))
        self._grain = grain = math.gcd(_UNIT_BYTES, *(size for _, size in found))
        self._units, rest = divmod(sum(len(starts) * size for starts, size in found), _UNIT_BYTES)
        self._page_stride, *others = {view.stride(0) for view in views}
        is_aligned = not any((starts % 16).any() for starts, _ in found) and self._page_stride % 16 == 0
        if rest or others or grain < 64 or not is_aligned:
            raise ValueError("a block must be whole KiB, in aligned stretches of 64 bytes with one stride")
        places = [(starts[:, None] + numpy.arange(0, size, grain)).ravel() for starts, size in found]
        self._places = torch.from_numpy(numpy.concatenate(places)).to(views[0].device)
        self._constants: dict[int, torch.Tensor] = {}

    def can_hash(self, pieces: int) -> bool:
        """Whether a block can be cut into so many."""
        return self._units % pieces == 0

    def queue(self, rows: torch.Tensor, pages: torch.Tensor, pieces: int) -> torch.Tensor:
        """Moves each row to its page, on the current stream. The result has the digests of their pieces."""
        count, units = len(rows), self._units // pieces
        if units not in self._constants:
            self._constants[units] = _constants(units * _UNIT_BYTES).to(rows.device)
        constants = self._constants[units]
        sums = torch.empty((count * self._units, 8), dtype=torch.uint64, device=rows.device)
        digests = torch.empty((count * pieces, 2), dtype=torch.uint64, device=rows.device)
        _move[(min(_PROGRAMS, count * triton.cdiv(self._units, _TILE_UNITS)),)](
            *(rows.view(torch.uint64), pages, self._places, constants, sums),
            *(count, self._units, units, self._page_stride, _TILE_UNITS, self._grain),
            num_warps=_WARPS,
        )
        _chain[(triton.cdiv(len(digests), _CHAINS),)](
            sums, constants, digests, len(digests), units, _CHAINS, _UNROLLED, num_warps=1
        )
        return digests.view(torch.uint8)


@triton.jit(do_not_specialize=["count", "units", "piece_units", "page_stride"])
def _move(
    rows, pages, places, constants, sums, count, units, piece_units, page_stride,
    TILE: tl.constexpr, GRAIN: tl.constexpr,
):  # fmt: skip
    """``places`` has the address in page 0 of each ``GRAIN`` bytes of a block. A stripe has 64 bytes."""
    stripe, lane = tl.arange(0, 16)[None, :, None], tl.arange(0, 8)[None, None, :]
    word = stripe * 8 + lane
    key, last_key = tl.load(constants + word), tl.load(constants + 128 + word)
    tiles = tl.cdiv(units, TILE)
    for tile in range(tl.program_id(0), count * tiles, tl.num_programs(0)):
        block, first = tile // tiles, tile % tiles * TILE
        unit = first + tl.arange(0, TILE)[:, None, None]
        inside = unit < units
        place = tl.load(places + unit * (1024 // GRAIN) + stripe * 64 // GRAIN, mask=inside, other=0)
        address = place + tl.load(pages + block) * page_stride + stripe * 64 % GRAIN
        # `Scatter` has checked the alignment. This makes each access 16 bytes wide.
        paged = tl.multiple_of(address.to(tl.pointer_type(tl.uint64)) + lane, (16, 16, 16))
        words = tl.load(rows + (block * units + unit) * 128 + word, mask=inside, other=0)
        tl.store(paged, words, mask=inside)

        keyed = words ^ tl.where((unit + 1) % piece_units == 0, last_key, key)
        products = tl.sum((keyed & 0xFFFFFFFF) * (keyed >> 32), axis=1)
        even, odd = tl.split(tl.reshape(tl.sum(words, axis=1), (TILE, 4, 2)))
        row = first + tl.arange(0, TILE)[:, None]
        out = sums + (block * units + row) * 8 + tl.arange(0, 8)[None, :]
        tl.store(out, products + tl.reshape(tl.join(odd, even), (TILE, 8)), mask=row < units)


@triton.jit(do_not_specialize=["count", "units"])
def _chain(sums, constants, digests, count, units, CHAINS: tl.constexpr, UNROLLED: tl.constexpr):
    piece, lane = tl.program_id(0) * CHAINS + tl.arange(0, CHAINS), tl.arange(0, 8)[None, :]
    rows = sums + tl.minimum(piece, count - 1)[:, None] * units * 8 + lane
    state = tl.broadcast_to(tl.load(constants + 256 + lane), (CHAINS, 8))
    key = tl.load(constants + 264 + lane)
    whole = (units - 1) // UNROLLED * UNROLLED
    for first in range(0, whole, UNROLLED):
        for step in tl.static_range(UNROLLED):  # So that the loads need not wait for the chain.
            state += tl.load(rows + (first + step) * 8)
            state = (state ^ (state >> 47) ^ key) * 0x9E3779B1
    for unit in range(whole, units - 1):
        state += tl.load(rows + unit * 8)
        state = (state ^ (state >> 47) ^ key) * 0x9E3779B1
    state += tl.load(rows + (units - 1) * 8)
    for half in tl.static_range(2):
        one, other = tl.split(tl.reshape(state ^ tl.load(constants + 272 + 8 * half + lane), (CHAINS, 4, 2)))
        merged = tl.load(constants + 288 + half) + tl.sum((one * other) ^ tl.umulhi(one, other), axis=1)
        merged = (merged ^ (merged >> 37)) * 0x165667919E3779F9
        tl.store(digests + piece * 2 + half, merged ^ (merged >> 32), mask=piece < count)


def _constants(size: int) -> torch.Tensor:
    """The keys of a KiB and of the last KiB, the first state, the keys that mix and merge, and two seeds."""

    def words(at: int) -> list[int]:
        return list(struct.unpack_from("<8Q", _SECRET, at))

    keys = [word for stripe in range(16) for word in words(8 * stripe)]
    seeds = [size * _PRIMES[0] % 2**64, ~(size * _PRIMES[1]) % 2**64]
    table = keys + keys[:120] + words(121) + _START + words(128) + words(11) + words(117) + seeds
    return torch.from_numpy(numpy.array(table, dtype=numpy.uint64))


def _stretches(view: torch.Tensor) -> tuple[Any, int]:
    """Where each contiguous stretch of page 0 begins, in the block's order, and their size."""
    dimensions, size = list(zip(view.shape[1:], view.stride()[1:], strict=True)), 1
    while dimensions and (dimensions[-1][1] == size or dimensions[-1][0] == 1):
        size *= dimensions.pop()[0]
    starts = numpy.array([view.data_ptr()], dtype=numpy.int64)
    for length, stride in dimensions:
        starts = (starts[:, None] + numpy.arange(length) * stride).ravel()
    return starts, size
