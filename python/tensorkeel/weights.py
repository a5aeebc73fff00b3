"""A model's shards and tensors, in place in the node's memory."""

from collections.abc import Iterator, Mapping
from importlib import import_module
from typing import Any, Self

from tensorkeel import _native
from tensorkeel.errors import Miss

# The names that NumPy and PyTorch give to the dtypes of safetensors.
_DTYPES = {
    "BOOL": "bool",
    "BF16": "bfloat16",
    "C64": "complex64",
    "F8_E4M3": "float8_e4m3fn",
    "F8_E4M3FNUZ": "float8_e4m3fnuz",
    "F8_E5M2": "float8_e5m2",
    "F8_E5M2FNUZ": "float8_e5m2fnuz",
    "F8_E8M0": "float8_e8m0fnu",
    **{f"F{bits}": f"float{bits}" for bits in (16, 32, 64)},
    **{f"I{bits}": f"int{bits}" for bits in (8, 16, 32, 64)},
    **{f"U{bits}": f"uint{bits}" for bits in (8, 16, 32, 64)},
}


class Tensor:
    """One tensor, not copied. It, and every array made from it, keeps its model in memory.

    ``numpy.asarray`` and ``torch.from_dlpack`` accept it. The memory is mapped read-only, which PyTorch
    cannot express: an operation in place ends the process, so ``clone()`` a tensor before changing it.
    """

    __slots__ = ("_memory", "dtype", "shape")

    def __init__(self, memory: _native.Memory, dtype: str, shape: list[int]) -> None:
        self._memory = memory
        self.dtype: str = _DTYPES.get(dtype, dtype)
        """Such as ``"float32"`` or ``"bfloat16"``."""
        self.shape: tuple[int, ...] = tuple(shape)

    @property
    def data(self) -> memoryview:
        """Its bytes, little-endian and in row-major order."""
        return memoryview(self._memory)

    def numpy(self) -> Any:
        """A read-only array. NumPy needs the package ``ml_dtypes`` for ``bfloat16`` and the 8-bit floats."""
        numpy = import_module("numpy")
        try:
            dtype = numpy.dtype(self.dtype)
        except TypeError:
            try:
                dtype = getattr(import_module("ml_dtypes"), self.dtype)
            except (ImportError, AttributeError):
                raise TypeError(f"NumPy has no {self.dtype}: install ml_dtypes, or use .data") from None
        return numpy.frombuffer(self.data, dtype).reshape(self.shape)

    def torch(self) -> Any:
        """A PyTorch tensor on the CPU. It has 4-bit floats in pairs, which halves its last dimension."""
        return import_module("torch").from_dlpack(self)

    def __array__(self, dtype: Any = None, copy: bool | None = None) -> Any:
        array = self.numpy()
        if copy is False and dtype is not None and array.dtype != dtype:
            raise ValueError(f"a tensor of {self.dtype} cannot become {dtype} without a copy")
        return array.astype(array.dtype if dtype is None else dtype, copy=bool(copy))

    def __dlpack__(self, **options: Any) -> Any:
        return self._memory.__dlpack__(**options)

    def __dlpack_device__(self) -> tuple[int, int]:
        return self._memory.__dlpack_device__()

    def __repr__(self) -> str:
        return f"<Tensor of {self.dtype} {self.shape}>"


class WeightsHandle:
    """What the blocking and the asyncio class have in common."""

    def __init__(self, native: _native.Weights, timeout: float | None) -> None:
        self._native = native
        self.shards: Mapping[str, memoryview] = _Shards(native, timeout)
        """Read-only views by name, in the order in which they arrive. Looking one up waits for it."""
        self.tensors: Mapping[str, Tensor] = _Tensors(native, timeout)
        """The tensors of all ``.safetensors`` shards. A look-up waits for its shard, or raises `Miss`."""

    @property
    def version(self) -> str:
        """The version's own name, even if an alias was asked for."""
        return self._native.version

    @property
    def digest(self) -> str:
        """Names the opened shards and their contents. For a whole version, it is what publishing gave."""
        return self._native.digest

    @property
    def stale(self) -> bool:
        """Whether etcd could not confirm that the version exists, or that the alias names it."""
        return self._native.stale

    def release(self) -> None:
        """Lets go of the pin, as the end of a ``with`` block does."""
        self._native.release(has_failed=False)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, kind: type[BaseException] | None, *_: object) -> None:
        # A generator that is closed early has given all that was wanted of it.
        self._native.release(has_failed=kind not in (None, GeneratorExit))

    def __repr__(self) -> str:
        count = len(self.shards)
        return f"<Weights: {count} shard{'' if count == 1 else 's'} of version {self.version}>"


class Weights(WeightsHandle):
    """Some or all shards of one version, pinned in the one copy that all engines of the node share.

    Leaving the ``with`` block lets go of the pin. A view or tensor that was taken before stays valid, and
    keeps all of these shards in memory until it is dropped.
    """

    # `verify` finds shards that have changed since these weights first gave them. Off because each was hashed
    # then. Use it for weights that have long been open.
    def wait(self, *, verify: bool = False, timeout: float | None = None) -> None:
        """Waits for all shards. ``verify`` hashes them again, and raises `Miss` if one has rotted."""
        self._native.wait(verify, timeout).wait()


class _Shards(Mapping[str, memoryview]):
    def __init__(self, native: _native.Weights, timeout: float | None) -> None:
        self._native, self._timeout = native, timeout
        self._names = dict.fromkeys(native.names)

    def __getitem__(self, name: str) -> memoryview:
        if name not in self._names:
            raise KeyError(name)
        return memoryview(self._native.shard(name, self._timeout).wait())

    def __contains__(self, name: object) -> bool:
        return name in self._names

    def __iter__(self) -> Iterator[str]:
        return iter(self._names)

    def __len__(self) -> int:
        return len(self._names)


class _Tensors(Mapping[str, Tensor]):
    def __init__(self, native: _native.Weights, timeout: float | None) -> None:
        self._native, self._timeout = native, timeout

    def __getitem__(self, name: str) -> Tensor:
        try:
            return Tensor(*self._native.tensor(name, self._timeout).wait())
        except Miss:
            # The listing misses too if a shard will not come, and so only a whole model lacks a tensor.
            if name in list(self):
                raise
            raise KeyError(name) from None

    def __iter__(self) -> Iterator[str]:
        return iter(self._native.tensor_names(self._timeout).wait())

    def __len__(self) -> int:
        return len(self._native.tensor_names(self._timeout).wait())
