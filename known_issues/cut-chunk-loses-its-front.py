"""A truncate inside a chunk loses the blocks that it keeps, although their session is pinned.

docs/disks.md: "Pinned sessions stay" on the drives.

The chunk is only on the drives, and views fill all memory for two and a half minutes. Cause: the drives erase
a cut chunk after 80 s, also if its front could not be copied. The control holds no views.
"""

# Seconds: 180
# Needs: nothing

import contextlib
import time

import tensorkeel as tk
from keyed import keys, readable, store
from scene import IS_CONTROL, KIB, NAMESPACE, exit_with, local_cluster, written

KEPT = 12


def fill_with_views(cache, prefix):
    views = []
    with contextlib.suppress(tk.Full):
        for number in range(200):
            store(cache, f"{prefix}-{number}", 1, 256 * KIB)
            views.append(cache.resolve(keys(f"{prefix}-{number}", 1), timeout=4))
    return views


def main():
    with local_cluster(4, "16MiB", disk="64MiB") as cluster:
        cluster.connect(0).switch_policy("memory", False)
        store(cluster.connect(0).cache(NAMESPACE), "chat", 16, 64 * KIB)
        written(cluster, 0)
        time.sleep(2)
        cluster.kill(0)
        cluster.restart(0)
        cluster.wait_ready()
        caches, views = [cluster.connect(host).cache(NAMESPACE) for host in range(4)], []
        caches[0].pin("chat")
        for host, cache in enumerate([] if IS_CONTROL else caches):
            views += fill_with_views(cache, f"filler-{host}")
        caches[0].open("chat").truncate(KEPT)
        time.sleep(150)
        for view in views:
            view.release()
        time.sleep(5)
        found = readable(caches[0], "chat")
    print(f"the pinned session has {found} of the {KEPT} blocks that its truncate kept")
    return int(found < KEPT)


if __name__ == "__main__":
    exit_with(main)
