"""Several answers of the node as one sequence."""

from collections.abc import Iterable, Iterator, Sequence
from typing import overload

import tensorkeel as tk


class Joined(Sequence[tk.Block]):
    """Some positions of each of several `tk.Blocks`, which it keeps pinned.

    A block becomes an object only when it is asked for. At home an engine asks for none of its thousands.
    """

    def __init__(self, parts: Iterable[tuple[tk.Blocks, range]] = ()) -> None:
        self._parts = [(blocks, positions) for blocks, positions in parts if positions]
        self._len = sum(len(positions) for _, positions in self._parts)

    def extend(self, later: "Joined") -> None:
        """Adds these at its end."""
        self._parts += later._parts
        self._len += later._len

    def __len__(self) -> int:
        return self._len

    def __iter__(self) -> Iterator[tk.Block]:
        for blocks, positions in self._parts:
            yield from blocks[positions.start : positions.stop]

    @overload
    def __getitem__(self, index: int) -> tk.Block: ...
    @overload
    def __getitem__(self, index: slice) -> list[tk.Block]: ...
    def __getitem__(self, index: int | slice) -> tk.Block | list[tk.Block]:
        wanted = range(self._len)[index]
        if isinstance(wanted, int):
            return self[wanted : wanted + 1][0]
        if wanted.step != 1:
            return list(self)[index]
        found, start = [], 0
        for blocks, positions in self._parts:
            if own := positions[max(0, wanted.start - start) : max(0, wanted.stop - start)]:
                found += blocks[own.start : own.stop]
            start += len(positions)
        return found
