"""Ways to make sure that the next read comes from a drive."""

import os
from collections.abc import Sequence
from contextlib import ExitStack
from pathlib import Path

import tensorkeel as tk

_MAX_BLOCK_BYTES = 64 << 20


def push_out(clients: Sequence[tk.Client], memory_bytes: int) -> None:
    """Every host holds blocks as large as its memory, all at the same time."""
    size = min(memory_bytes, _MAX_BLOCK_BYTES)
    keys = [b"filler %d" % index for index in range(memory_bytes // size)]
    with ExitStack() as stack:
        for host, client in enumerate(clients):
            cache, name = client.cache("filler"), f"filler-{host}"
            filler = cache.open(name)
            stack.callback(cache.free, name)
            filler.append(keys, [bytes(size)] * len(keys))
            assert len(stack.enter_context(filler.resolve())) == len(keys)


def restored_bytes(client: tk.Client) -> int:
    return client.status()["disk"]["restored_bytes"]


def leave_page_cache(folder: Path) -> None:
    """Writes the files of a folder to their drive, and has the kernel forget them."""
    for path in filter(Path.is_file, folder.rglob("*")):
        with path.open("rb") as file:
            os.fsync(file)
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
