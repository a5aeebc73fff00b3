"""Tells whether a torch model's parameters and buffers have changed, and gives digests of them.

Nothing here may be called while the tensors' memory is unmapped, as it is in an engine that sleeps.
"""

import hashlib
import json
import logging
import re
import secrets
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import cache
from types import FunctionType

import torch

# A row has one sum, and so many rows take 64 MiB on the device while they are summed.
_ROW_WORDS, _ROWS = 1 << 16, 64
_WORD_BYTES = 4
_PIECE_BYTES, _RUN_BYTES = 16 << 20, 64 << 10
_UNREADABLE = (RuntimeError, TypeError, NotImplementedError)

logger = logging.getLogger("tensorkeel")


class Watch:
    """Notices changes of ``model`` that nobody announces.

    A write through ``.data``, or to a tensor made in inference mode, moves no address and no version counter.
    So a look reads everything, which is as much memory as computing two tokens reads.
    It leaves out the tensors in whose names the pattern ``ignored`` is found.
    """

    def __init__(self, model: torch.nn.Module, *, ignored: str | None = None) -> None:
        self._model, self._ignored = model, ignored
        self._seen: object = None
        self.has_changed()

    def has_changed(self) -> bool:
        """Whether it may have, since the last look. It has not if `digest_of` then gives what it gave."""
        before, self._seen = self._seen, None
        with suppress(*_UNREADABLE):
            tensors = _tensors(self._model, True, self._ignored)
            checksums = [_checksum(*piece) for piece in _pieces(filter(_is_filled, tensors.values()))]
            self._seen = [_place(self._model, *item) for item in tensors.items()], checksums
        return self._seen is None or self._seen != before


def digest_of(model: torch.nn.Module, *, buffers: bool = False, ignored: str | None = None) -> str | None:
    """Of all its parameters, and comparable only within this process. `None` if they cannot be read."""
    found = hashlib.sha256()
    try:
        for name, tensor in sorted(_tensors(model, buffers, ignored).items()):
            found.update(json.dumps([name, str(tensor.dtype), list(tensor.shape)]).encode())
            found.update(_sums(_bytes_of(tensor)) if tensor.numel() else _marks(model, name))
    except _UNREADABLE as error:
        logger.warning("tensorkeel: cannot read the model's parameters: %s", error)
        return None
    return found.hexdigest()


def hashes_of(model: torch.nn.Module, *, buffers: bool = False) -> dict[str, str | None]:
    """SHA-256 of each tensor, which other processes can compare. It takes a second for each few gigabytes.

    A tensor whose contents are not in the model, because it is empty or offloaded, has `None`.
    """
    tensors = _tensors(model, buffers)
    with ThreadPoolExecutor(8) as pool:
        return dict(zip(tensors, pool.map(hash_of, tensors.values()), strict=True))


def hash_of(tensor: torch.Tensor) -> str | None:
    """As `hashes_of`, for one."""
    if not _is_filled(tensor):
        return None
    found = hashlib.sha256(json.dumps([str(tensor.dtype), list(tensor.shape)]).encode())
    for piece in _bytes_of(tensor).split(_PIECE_BYTES):
        found.update(piece.cpu().numpy().data)
    return found.hexdigest()


def _tensors(model: torch.nn.Module, buffers: bool, ignored: str | None = None) -> dict[str, torch.Tensor]:
    """Each once, by its first name that is not ignored."""
    found: dict[int, tuple[str, torch.Tensor]] = {}
    for name, tensor in (
        *model.named_parameters(),
        *(model.named_buffers(remove_duplicate=False) if buffers else ()),
    ):
        if not (ignored and re.search(ignored, name)):
            found.setdefault(id(tensor), (name, tensor))
    return dict(_plain(found.values()))


def _plain(tensors: Iterable[tuple[str, object]]) -> Iterator[tuple[str, torch.Tensor]]:
    """A quantized or distributed tensor only wraps those that have its contents."""
    for name, tensor in tensors:
        if flatten := getattr(tensor, "__tensor_flatten__", None):
            yield from _plain((f"{name}:{part}", getattr(tensor, part)) for part in flatten()[0])
        elif isinstance(tensor, torch.Tensor):
            yield name, tensor


def _is_filled(tensor: torch.Tensor) -> bool:
    return tensor.numel() > 0 and not tensor.is_meta


def _place(model: torch.nn.Module, name: str, tensor: torch.Tensor) -> object:
    address = tensor.data_ptr() if tensor.numel() else _marks(model, name)
    version = None if tensor.is_inference() else tensor._version
    return name, address, version, tensor.device, tensor.dtype, tensor.shape, tensor.stride()


def _pieces(tensors: Iterable[torch.Tensor]) -> list[tuple[torch.Tensor, slice]]:
    return [
        (tensor, slice(start, min(start + _PIECE_BYTES, tensor.nbytes)))
        for tensor in tensors
        for start in range(0, tensor.nbytes, _PIECE_BYTES)
    ]


def _checksum(tensor: torch.Tensor, part: slice) -> bytes:
    """The sums along and across runs of 64-bit words. Changes that cancel in one do not in the other."""
    # In the order of its memory, a transposed tensor needs no copy.
    order = sorted(range(tensor.dim()), key=tensor.stride, reverse=True)
    runs = _padded(_bytes_of(tensor.detach().permute(order))[part], _RUN_BYTES).view(torch.int64)
    return hashlib.sha256(torch.cat([runs.sum(1), runs.sum(0)]).cpu().numpy().data).digest()


def _sums(data: torch.Tensor) -> bytes:
    """A universal hash of each 256 KiB, made on the tensor's device. Copying a model out takes far longer.

    Each 32-bit word is multiplied by a random 64-bit key. Any change alters a sum, except once in 2**32.
    """
    keys, row_bytes = _keys().to(data.device), _ROW_WORDS * _WORD_BYTES
    pieces = (_padded(piece, row_bytes).view(torch.int32) for piece in data.split(_ROWS * row_bytes))
    return bytes(torch.cat([piece.long().mul_(keys).sum(1) for piece in pieces]).cpu().numpy().data)


def _bytes_of(tensor: torch.Tensor) -> torch.Tensor:
    flat = tensor.detach().contiguous().view(-1)
    # A tensor with one element counts as contiguous whatever its stride is.
    return flat.as_strided(flat.shape, (1,)).view(torch.uint8)


def _padded(data: torch.Tensor, row_bytes: int) -> torch.Tensor:
    """As whole rows, aligned for any dtype."""
    if len(data) % row_bytes or data.storage_offset() % 8:
        data = torch.cat([data, data.new_zeros(-len(data) % row_bytes)])
    return data.view(-1, row_bytes)


@cache
def _keys() -> torch.Tensor:
    """They stay on the host, since an engine that sleeps may discard what is on its device."""
    return torch.frombuffer(bytearray(secrets.token_bytes(8 * _ROW_WORDS)), dtype=torch.int64)


def _marks(model: torch.nn.Module, name: str) -> bytes:
    """On the CPU, vLLM empties a layer's parameter, and makes a new function that has the weights inside."""
    module = model.get_submodule(name.rpartition(".")[0])
    functions = [it for _, it in sorted(vars(module).items()) if isinstance(it, FunctionType)]
    return b"".join(vars(it).setdefault("tensorkeel_mark", secrets.token_bytes(16)) for it in functions)
