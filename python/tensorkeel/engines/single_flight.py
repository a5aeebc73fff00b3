"""Lets the processes of one machine share a long computation that several of them want at the same time.

Nothing is remembered. The process that has the lock writes its result to the lock's file only after removing
that file's name, so the result reaches only those who were waiting while it was computed.
"""

import fcntl
import json
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import BinaryIO

_POLL_S = 0.05


def single_flight(lock: Path, compute: Callable[[], list[str]], patience_s: float) -> list[str]:
    """What ``compute`` gives, here or in a process that is running it under the same ``lock``.

    It runs here if that process fails or takes longer than ``patience_s``, or if the lock cannot be made.
    """
    with ExitStack() as stack:
        try:
            # Another machine may have the same home, and mean something else by the name.
            boot = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
            lock = lock.with_name(f"{lock.name}.{boot}")
            lock.parent.mkdir(parents=True, exist_ok=True)
            file = stack.enter_context(lock.open("a+b", buffering=0))
            _acquire(file, time.monotonic() + patience_s)
        except OSError:
            return compute()
        # Closing would not unlock it while a forked child has the descriptor.
        stack.callback(fcntl.flock, file, fcntl.LOCK_UN)
        with suppress(OSError, ValueError):
            file.seek(0)
            return list(json.load(file))
        result = compute()
        with suppress(OSError):
            lock.unlink(missing_ok=True)
            file.write(json.dumps(result).encode())
        return result


def _acquire(file: BinaryIO, deadline: float) -> None:
    while True:
        try:
            return fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            if time.monotonic() >= deadline:
                raise
            time.sleep(_POLL_S)
