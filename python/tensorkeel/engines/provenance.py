"""Tells which weights one rank of a running engine has.

They are known only if our loader gave all of them, or if their digest is one that known weights have had.
No call of an engine is taken at its word, because an update in place can bypass every hook.
"""

import re
from collections import defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path

import torch

from tensorkeel._types import StrPath
from tensorkeel.engines import identity
from tensorkeel.engines.fingerprints import digest_of

FIRST = "first"
"""Stands for the weights with which the engine started."""

_REMEMBERED = 64
_UNUSED = r"\.inv_freq$|(^|\.)mtp\."

_given: defaultdict[Path, set[str]] = defaultdict(set)
"""By checkout, the tensors that our loader has given since the start, or since an update began."""


class Provenance:
    """Follows one rank's ``model``, which has just been loaded from ``folder``."""

    def __init__(self, model: torch.nn.Module, folder: StrPath) -> None:
        self._first = digest_of(model)
        self._names: dict[str, str] = {}
        """By their digests, the latest weights that our loader has given."""
        self._loads = Loads(folder)

    def current(self, model: torch.nn.Module) -> str | None:
        """`FIRST`, the identity of a checkout's weights, or `None` if they are unknown."""
        if (found := digest_of(model)) is None:
            return None
        return self._names.get(found, FIRST if found == self._first else None)

    def begin_update(self) -> None:
        """The engine is about to read weights with its loader."""
        self._loads.begin()

    def end_update(self, model: torch.nn.Module, *, is_filled: bool = True) -> None:
        """The engine has loaded all that it has read, in the way in which it does at its start.

        Unless a check has shown that the model ``is_filled``, the version may lack no weight.
        """
        dispensable = rf"{_UNUSED}|\.weight$" if is_filled else _UNUSED
        # With fewer tensors than at the start, the others would be those of some earlier version.
        if self._loads.lacks_tensors(dispensable) or not (name := self._loads.version()):
            return
        if found := digest_of(model):
            self._names.pop(found, None)
            self._names = dict([*self._names.items(), (found, name)][-_REMEMBERED:])


class Loads:
    """What our loader gives a rank, which has just been loaded from ``folder``."""

    def __init__(self, folder: StrPath) -> None:
        self._tensors = set(_given.get(Path(folder), ()))
        self.has_given_first = bool(self._tensors)
        self._settings = identity.settings_at(folder) if self._tensors else None

    def begin(self) -> None:
        """The engine is about to read other weights."""
        _given.clear()

    def version(self) -> str | None:
        """The identity of the checkout from which all tensors have come since, if there is one."""
        if len(_given) != 1 or not self.has_given_first:
            return None
        (folder,) = _given
        name = identity.weights_at(folder)
        # The engine keeps its first configuration, so it may differ from one that starts with this version.
        is_alike = identity.settings_at(folder) == self._settings
        return name if is_alike else identity.digest([name, self._settings])

    def lacks_tensors(self, ignored: str | None = None) -> bool:
        """Whether the first version had others too. The model may never have used those."""
        lacking = self._tensors.difference(*_given.values())
        return any(not (ignored and re.search(ignored, name)) for name in lacking)


def forget_given() -> None:
    """The engine's update has failed, so what our loader has given says nothing of its weights."""
    _given.clear()


def noting(
    folder: StrPath, tensors: Iterable[tuple[str, torch.Tensor]]
) -> Iterator[tuple[str, torch.Tensor]]:
    """Passes on what our loader gives from the checkout ``folder``."""
    for name, tensor in tensors:
        _given[Path(folder)].add(name)
        yield name, tensor
