"""Tells which weights one rank of a running engine has.

They are known only if our loader gave all of them, or if their digest is one that known weights have had.
No call of an engine is taken at its word, because an update in place can bypass every hook.
"""

import hashlib
import json
import logging
import secrets
from collections import defaultdict
from collections.abc import Iterable, Iterator
from functools import cache
from pathlib import Path
from types import FunctionType

import torch

from tensorkeel._types import StrPath
from tensorkeel.engines import identity

FIRST = "first"
"""Stands for the weights with which the engine started."""

# A row has one sum, and so many rows take 64 MiB on the device while they are summed.
_ROW_WORDS, _ROWS = 1 << 16, 64
_WORD_BYTES = 4
_REMEMBERED = 64

logger = logging.getLogger("tensorkeel")

_given: defaultdict[Path, set[str]] = defaultdict(set)
"""By checkout, the tensors that our loader has given since the start, or since an update began."""


class Provenance:
    """Follows one rank's ``model``, which has just been loaded from ``folder``."""

    def __init__(self, model: torch.nn.Module, folder: StrPath) -> None:
        self._first = digest_of(model)
        self._names: dict[str, str] = {}
        """By their digests, the latest weights that our loader has given."""
        self._tensors = set(_given.get(Path(folder), ()))
        self._settings = identity.settings_at(folder) if self._tensors else None

    def current(self, model: torch.nn.Module) -> str | None:
        """`FIRST`, the identity of a checkout's weights, or `None` if they are unknown."""
        if (found := digest_of(model)) is None:
            return None
        return self._names.get(found, FIRST if found == self._first else None)

    def begin_update(self) -> None:
        """The engine is about to read weights with its loader."""
        _given.clear()

    def end_update(self, model: torch.nn.Module) -> None:
        """The engine has loaded all that it has read, in the way in which it does at its start."""
        # With fewer tensors than at the start, the others would be those of some earlier version.
        if len(_given) != 1 or not self._tensors or not self._tensors.issubset(*_given.values()):
            return
        (folder,) = _given
        name = identity.weights_at(folder)
        # The engine keeps its first configuration, so it may differ from one that starts with this version.
        if identity.settings_at(folder) != self._settings:
            name = identity.digest([name, self._settings])
        if found := digest_of(model):
            self._names.pop(found, None)
            self._names = dict([*self._names.items(), (found, name)][-_REMEMBERED:])


def noting(
    folder: StrPath, tensors: Iterable[tuple[str, torch.Tensor]]
) -> Iterator[tuple[str, torch.Tensor]]:
    """Passes on what our loader gives from the checkout ``folder``."""
    for name, tensor in tensors:
        _given[Path(folder)].add(name)
        yield name, tensor


def digest_of(model: torch.nn.Module) -> str | None:
    """Of its parameters, and comparable only within this process. `None` if they cannot be read."""
    found = hashlib.sha256()
    try:
        for name, parameter in sorted(model.named_parameters(), key=lambda item: item[0]):
            found.update(json.dumps([name, str(parameter.dtype), list(parameter.shape)]).encode())
            if parameter.numel():
                found.update(_sums(parameter.detach()).numpy().tobytes())
            else:
                found.update(_marks(model.get_submodule(name.rpartition(".")[0])))
    except (RuntimeError, TypeError, NotImplementedError) as error:
        logger.warning("tensorkeel: cannot read the model's parameters: %s", error)
        return None
    return found.hexdigest()


def _sums(tensor: torch.Tensor) -> torch.Tensor:
    """A universal hash of each 256 KiB, made on the tensor's device. Copying a model out takes far longer.

    Each 32-bit word is multiplied by a random 64-bit key. Any change alters a sum, except once in 2**32.
    """
    flat = tensor.contiguous().view(-1)
    # A tensor with one element counts as contiguous whatever its stride is.
    data = flat.as_strided(flat.shape, (1,)).view(torch.uint8)
    keys, row_bytes, sums = _keys().to(data.device), _ROW_WORDS * _WORD_BYTES, []
    for piece in data.split(_ROWS * row_bytes):
        if len(piece) % row_bytes or piece.storage_offset() % _WORD_BYTES:
            piece = torch.cat([piece, piece.new_zeros(-len(piece) % row_bytes)])
        sums.append(piece.view(torch.int32).view(-1, _ROW_WORDS).long().mul_(keys).sum(1))
    return torch.cat(sums).cpu()


@cache
def _keys() -> torch.Tensor:
    """They stay on the host, since an engine that sleeps may discard what is on its device."""
    return torch.frombuffer(bytearray(secrets.token_bytes(8 * _ROW_WORDS)), dtype=torch.int64)


def _marks(module: torch.nn.Module) -> bytes:
    """On the CPU, vLLM empties a layer's parameter, and makes a new function that has the weights inside."""
    functions = [it for _, it in sorted(vars(module).items()) if isinstance(it, FunctionType)]
    return b"".join(vars(it).setdefault("tensorkeel_mark", secrets.token_bytes(16)) for it in functions)
