"""The buffers and streams between the host's memory and a device's pages.

PyTorch's streams and events do nothing on the CPU, so the same steps serve there.
"""

import threading
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager
from itertools import cycle
from typing import Any, NamedTuple

import torch

from tensorkeel import _native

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

    def copy(self, batch: _native.Batch, rows: torch.Tensor, share: tuple[int, int] | None) -> None:
        """Queues a copy on the current stream. With a ``share``, each block is checked on its way here."""
        buffer, (count, size) = next(self._buffers), rows.shape
        staged = buffer.data[: rows.numel()].view(count, size)
        step, targets = max(-(-_LEAST_SHARE_BYTES // size), -(-count // _COPYING_THREADS)), staged.numpy()

        def fill(first: int) -> None:
            batch.copy(first, targets[first : first + step], share)

        buffer.used.synchronize()
        others = [self._threads.submit(fill, first) for first in range(step, count, step)]
        try:
            fill(0)
        finally:
            # None may still be writing when the next load takes the buffer.
            wait(others)
        for other in others:
            other.result()
        rows.copy_(staged, non_blocking=True)
        buffer.used.record()

    def close(self) -> None:
        """Ends the threads."""
        self._threads.shutdown()


def pinned(size: int, device: torch.device) -> torch.Tensor:
    """Bytes of the host's memory that ``device`` reaches directly."""
    return torch.empty(size, dtype=torch.uint8, device="cpu", pin_memory=device.type == "cuda")


def _in_turn(device: torch.device, tensors: list[torch.Tensor]) -> Iterator[Buffer]:
    return cycle([Buffer(data, torch.get_device_module(device).Event()) for data in tensors])
