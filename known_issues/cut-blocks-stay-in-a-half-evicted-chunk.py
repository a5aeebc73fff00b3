"""Blocks that a truncate cuts off stay on the drives, in clear, if some holders have evicted their chunk and
others have not.

Holders evict apart whenever their drives or their loads differ. There is room in memory and on the drives
that keep them, and no fault.

Likely cause: `Sessions::attempt_replacement` (crates/node/src/sessions/cuts.rs) must fetch the chunk to copy
its front. If that cannot be restored it tries for ever, so the record goes on listing the chunk, and the
marks keep the fragments that are left. Each try is a read, which also renews them against eviction.

Two of four hosts have small drives. The session's prompt lives on in a busy fork, so the session stays
listed. In the control the truncate falls between two chunks.
"""

# Seconds: 235
# Needs: nothing

import time

import keyed
from disk_cluster import Cluster, hosts
from keyed import block, store
from scene import IS_CONTROL, KIB, NoScene, exit_with


def main():
    nodes = hosts(4, "--memory=8MiB")
    for host, flags in nodes.items():
        flags.append("--cache-disk=" + ("64MiB" if host in ("n0", "n1") else "12MiB"))
    with Cluster(nodes) as cluster:
        cache = cluster.cache("n0")
        store(cache, "agent", 2, 32 * KIB)
        cache.fork("agent", "busy")
        store(cache, "agent", 16, 32 * KIB, first=2)
        time.sleep(3)
        others = [f"other-{i}" for i in range(120)]
        for i, name in enumerate(others):
            store(cluster.cache(f"n{i % 4}"), name, 4, 128 * KIB)
            store(cache, "busy", 1, KIB, first=i)
            time.sleep(0.1)
        if cluster.on_disk("agent")[0] != 2:
            raise NoScene("the small drives have not evicted the session's second chunk")
        for name in others:
            cache.free(name)
        cache.open("agent").truncate(2 if IS_CONTROL else 3)
        samples, began = (
            [block(key, 32 * KIB)[1000:1032] for key in keyed.keys("agent", 15, 3)],
            time.monotonic(),
        )

        def left():
            files = [file.read_bytes() for file in cluster.dir.glob("**/*.cache")]
            return sum(any(sample in file for file in files) for sample in samples)

        if not left():
            raise NoScene("the large drives had none of the blocks")
        while left() and time.monotonic() - began < 210:
            time.sleep(5)
        print(
            f"{time.monotonic() - began:.0f} s after the truncate, "
            f"{left()} of the 15 cut blocks are on drives {max(cluster.fill())}% full"
        )
        return int(left() > 0)


if __name__ == "__main__":
    exit_with(main)
