"""Blocks that a truncate has cut off inside a chunk stay on the drives while all memory is pinned.

Cause: the chunk is erased only once the rest of it has been copied, which needs room. The control pins
nothing.
"""

# Seconds: 210
# Needs: nothing

import contextlib
import time

import tensorkeel as tk
from keyed import blocks, keys, store
from scene import (
    IS_CONTROL,
    KIB,
    NAMESPACE,
    exit_with,
    local_cluster,
    until,
    within,
)


def pin_all(cache, prefix):
    views = []
    with contextlib.suppress(tk.Full):
        for number in range(64):
            store(cache, f"{prefix}-{number}", 1, 256 * KIB)
            views.append(cache.resolve(keys(f"{prefix}-{number}", 1), timeout=4))
    return views


def main():
    with local_cluster(4, "4MiB", disk="64MiB") as cluster:
        caches, names = [cluster.connect(host).cache(NAMESPACE) for host in range(4)], keys("chat", 16)
        session, data = caches[0].open("chat"), blocks(names, 64 * KIB)
        session.append(names, data)

        def on_disk():
            files = [it.read_bytes() for host in range(4) for it in cluster.data_dir(host).rglob("*.cache")]
            return sum(any(block[100:132] in file for file in files) for block in data[12:])

        until("the blocks are on the drives", lambda: on_disk() == 4)
        views = [] if IS_CONTROL else [pin_all(cache, f"filler-{host}") for host, cache in enumerate(caches)]
        session.truncate(12)
        within(lambda: time.sleep(5) or not on_disk(), 190)
        print(f"with {len(views)} hosts' memory pinned, {on_disk()} of 4 cut blocks are still on the drives")
        return int(on_disk() > 0)


if __name__ == "__main__":
    exit_with(main)
