"""The buffers and streams between the host's memory and a device's pages.

PyTorch's streams and events do nothing on the CPU, so the same steps serve there.
"""

import ctypes
import threading
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from itertools import cycle
from typing import Any, NamedTuple

import torch

from tensorkeel.engines.dma import Range

# One core copies at about a fifth of a bus's rate.
_COPYING_THREADS = 6
# Less than this is copied sooner than another thread wakes.
_LEAST_SHARE_BYTES = 1 << 20


class Buffer(NamedTuple):
    """Staging memory, and the event at which its last use ends."""

    data: torch.Tensor
    used: Any


class Lane:
    """One direction of copies, for one thread at a time.

    One stream crosses the bus and another runs kernels, so with two buffers both are busy at once.
    """

    def __init__(self, device: torch.device, buffers: int, buffer_bytes: int) -> None:
        self._device, self._runtime = device, torch.get_device_module(device)
        # With a high priority, a scatter gets the next free processors although the model has work queued.
        self.bus, self.kernels = (self._stream() for _ in range(2))
        self.buffers = _in_turn(
            device, [torch.empty(buffer_bytes, dtype=torch.uint8, device=device) for _ in range(buffers)]
        )
        self._lock = threading.Lock()

    @contextmanager
    def taken(self, pages: Sequence[int], after: Any) -> Iterator[torch.Tensor]:
        """The pages' numbers, on the device. Kernels wait for ``after``. All is done when this ends."""
        self._runtime.set_device(self._device)
        # Tensors that were made in inference mode can be changed only in it.
        with self._lock, torch.inference_mode(), self._runtime.stream(self.kernels):
            # This copy blocks the thread, so it must not queue behind `after`.
            indices = torch.tensor(pages, dtype=torch.int64, device=self._device)
            if after is not None:
                after.wait(self.kernels)
            try:
                yield indices
            finally:
                for stream in (self.bus, self.kernels):
                    self.end_of(stream).synchronize()

    @contextmanager
    def using(self, buffer: Buffer, stream: Any) -> Iterator[None]:
        """Queues work on ``stream``, behind the buffer's last use."""
        buffer.used.wait(stream)
        with self._runtime.stream(stream):
            yield
        buffer.used.record(stream)

    def end_of(self, stream: Any = None) -> Any:
        """An event behind what is queued on ``stream``, or on this thread's own."""
        event = self._runtime.Event()
        event.record(self._runtime.current_stream(self._device) if stream is None else stream)
        return event

    def _stream(self) -> Any:
        self._runtime.set_device(self._device)
        stream = self._runtime.Stream(priority=-1)
        # PyTorch may give the buffers memory that work on this thread's stream is still using.
        self.end_of().wait(stream)
        return stream


class Ring:
    """Pinned buffers, by which memory that is not registered reaches a GPU. For one thread at a time.

    Several threads fill one buffer while the other crosses the bus.
    """

    def __init__(self, device: torch.device, buffer_bytes: int) -> None:
        self._buffers = _in_turn(device, [pinned(buffer_bytes, device) for _ in range(2)])
        self._threads = ThreadPoolExecutor(_COPYING_THREADS - 1, "tensorkeel-copy")

    def copy(self, sources: Sequence[Range], target: torch.Tensor) -> None:
        """Queues a copy of ``sources``, one after another, on the current stream."""
        buffer, size = next(self._buffers), len(target)
        assert sum(source.size for source in sources) == size <= len(buffer.data)
        start, share = buffer.data.data_ptr(), max(_LEAST_SHARE_BYTES, -(-size // _COPYING_THREADS))

        def fill(first: int) -> None:
            at = 0
            for source in sources:
                low, high = max(at, first), min(at + source.size, first + share)
                if low < high:
                    ctypes.memmove(start + low, source.address + low - at, high - low)
                at += source.size

        buffer.used.synchronize()
        others = self._threads.map(fill, range(share, size, share))
        fill(0)
        list(others)
        target.copy_(buffer.data[:size], non_blocking=True)
        buffer.used.record()

    def close(self) -> None:
        """Ends the threads."""
        self._threads.shutdown()


def pinned(size: int, device: torch.device) -> torch.Tensor:
    """Bytes of the host's memory that ``device`` reaches directly."""
    return torch.empty(size, dtype=torch.uint8, device="cpu", pin_memory=device.type == "cuda")


def _in_turn(device: torch.device, tensors: list[torch.Tensor]) -> Iterator[Buffer]:
    return cycle([Buffer(data, torch.get_device_module(device).Event()) for data in tensors])
