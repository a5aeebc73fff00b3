"""A new watch leaves out the keys that its node has only on disk.

docs/routers.md: "The first call gives all that the node holds, and each later one the difference."

One host writes a session, and evicts it from memory. A watch that has seen the session in memory now lists
it on disk, which is the control. A watch that begins only then must list the same.
"""

# Seconds: 10

import tensorkeel as tk
from scene import BINARY, NAMESPACE, NoScene, append, exit_with, push_out, written

MEMORY_MIB, BLOCKS = 16, 4


def on_disk(watch):
    return sum(key.startswith(b"agent/") and tier == "disk" for key, tier in watch.changes())


def main():
    options = {"memory": f"{MEMORY_MIB}MiB", "disk": "256MiB", "metadata_members": 1}
    with tk.LocalCluster(hosts=1, binary=BINARY, **options) as cluster:
        cache = cluster.connect(0).cache(NAMESPACE)
        append(cache.open("agent"), "agent", range(BLOCKS))
        written(cluster, 0)
        early = cache.watch()
        early.changes()
        push_out(cluster, 0, MEMORY_MIB)
        if on_disk(early) != BLOCKS:
            raise NoScene("the earlier watch does not list the session on disk")
        listed = on_disk(cache.watch())
    print(f"a new watch lists {listed} of the {BLOCKS} blocks that an earlier one lists on disk")
    return int(listed != BLOCKS)


if __name__ == "__main__":
    exit_with(main)
