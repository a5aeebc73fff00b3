"""Turns the arguments of a publish into those of the native call."""

import sys
from collections.abc import Mapping
from typing import Any

from tensorkeel._types import NewTensor, Source
from tensorkeel.weights import _DTYPES, Tensor

_SAFETENSORS_DTYPES = {ours: theirs for theirs, ours in _DTYPES.items()}


def split(source: Source) -> tuple[Source, list[NewTensor]]:
    """Takes the tensors out of a mapping. NumPy's arrays are buffers, and so stay files."""
    if not isinstance(source, Mapping):
        return source, []
    # Whoever has one of PyTorch's tensors has imported it.
    kinds = (Tensor, getattr(sys.modules.get("torch"), "Tensor", Tensor))
    items = list(source.items())
    files = {name: it for name, it in items if not isinstance(it, kinds)}
    return files, [_describe(name, it) for name, it in items if name not in files]


def writer_of(writer: int | None, writers: int | None, attempt: str | None) -> tuple[int, int, str] | None:
    """A default for any of the three could save a version with a part missing, or from another run."""
    if writer is None and writers is None and attempt is None:
        return None
    if writer is None or writers is None or attempt is None:
        raise ValueError("give all of writer, writers and attempt, or none")
    return writer, writers, attempt


def _describe(name: str, tensor: Any) -> NewTensor:
    dtype, shape = str(tensor.dtype).removeprefix("torch."), list(tensor.shape)
    if isinstance(tensor, Tensor):
        data = tensor.data
    elif hasattr(tensor, "full_tensor"):
        raise TypeError(f"{name} is spread over several ranks: have one of them give its full_tensor()")
    elif tensor.is_meta or tensor.is_quantized or tensor.layout != sys.modules["torch"].strided:
        raise TypeError(f"{name} is no dense tensor with plain data")
    else:
        flat = tensor.detach().cpu().resolve_conj().resolve_neg().contiguous().view(-1)
        # Other threads read it later, when the trainer may have changed or freed it. And FSDP frees a
        # tensor by resizing its storage, which `numpy` would forbid for good.
        if flat.data_ptr() == tensor.data_ptr():
            flat = flat.clone()
        # A tensor with one element or none counts as contiguous whatever its stride is.
        data = flat.as_strided(flat.shape, (1,)).view(sys.modules["torch"].uint8).numpy()
    if dtype == "float4_e2m1fn_x2" and shape:
        dtype, shape[-1] = "F4", 2 * shape[-1]
    return name, _SAFETENSORS_DTYPES.get(dtype, dtype), shape, data
