"""What a resolve returns."""

from collections.abc import Iterable, Iterator, Sequence
from typing import Self, overload

from tensorkeel import _native
from tensorkeel._native import Block


class Blocks(Sequence[Block]):
    """Consecutive blocks, pinned in local memory. Each is looked up only when it is asked for.

    Leaving the ``with`` block lets go of the pin. A block or view that was taken before stays valid, and
    keeps all of these blocks in memory until it is dropped.
    """

    __slots__ = ("_pin",)

    def __init__(self, pin: _native.Pin) -> None:
        self._pin = pin

    @property
    def missed(self) -> int:
        """How many blocks follow that could not be had."""
        return self._pin.missed

    @property
    def arriving(self) -> int:
        """How many blocks follow that are still on their way. Only ``at_least=`` and streams leave any."""
        return self._pin.arriving

    @property
    def shed(self) -> bool:
        """Whether the missed blocks may still exist: a `FetchLimit`, overload or a silent shard cut in."""
        return self._pin.shed

    @property
    def stale(self) -> bool:
        """Whether the directory could not confirm these blocks to be current."""
        return self._pin.stale

    def count_with(self, keys: Iterable[bytes]) -> int:
        """How many of the first blocks have these keys. It makes no object for any."""
        return self._pin.count_with(keys)

    def count_of_size(self, size: int) -> int:
        """How many of the first blocks have so many bytes. It makes no object for any."""
        return self._pin.count_of_size(size)

    def release(self) -> None:
        """Lets go of the pin, as the end of a ``with`` block does."""
        self._pin.release()

    def __len__(self) -> int:
        return self._pin.len

    @overload
    def __getitem__(self, index: int) -> Block: ...
    @overload
    def __getitem__(self, index: slice) -> list[Block]: ...
    def __getitem__(self, index: int | slice) -> Block | list[Block]:
        positions = range(self._pin.len)
        if isinstance(index, slice):
            return list(map(self._pin.block, positions[index]))
        try:
            return self._pin.block(positions[index])
        except IndexError:
            raise IndexError(f"no block {index} among {len(positions)}") from None

    def __iter__(self) -> Iterator[Block]:
        return map(self._pin.block, range(self._pin.len))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self._pin.release()

    def __repr__(self) -> str:
        return f"<Blocks: {len(self)} local, {self.missed} missed>"
