"""The memory file in which a node keeps its blocks."""

import contextlib
from pathlib import Path

from scene import NoScene


def descriptor_of(pid):
    """The path in /proc of a process's descriptor of the arena."""
    for path in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if "tensorkeel-arena" in str(path.readlink()):
                return path
    raise NoScene(f"process {pid} has no arena")


def rot(cluster, host, data):
    """Flips one bit of a stored block, as failing memory would."""
    with descriptor_of(cluster.pid(host)).open("r+b") as arena:
        arena.seek(arena.read().index(data))
        arena.write(bytes([data[0] ^ 1]))
