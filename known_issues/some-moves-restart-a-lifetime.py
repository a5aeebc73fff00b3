"""Some moves begin a lifetime again, so the session is freed late.

docs/policies.md: "A move or a drain is no use".

Sessions have a lifetime of 6 s. After 4 s one is moved to its own home, one is prefetched and then moved, and
one is moved back to a former home. The control is moved once.
"""

# Seconds: 20

import time

import tensorkeel as tk
from scene import BINARY, NAMESPACE, NoScene, append, exit_with

MOVES = {"control": [1], "same": [0], "prefetched": [1], "back": [1, 2, 1]}


def main():
    with tk.LocalCluster(3, "16MiB", metadata_members=1, binary=BINARY) as cluster:
        cache = cluster.connect(0).cache(NAMESPACE)
        for name in MOVES:
            append(cache.open(name), name, [0], 4096)
            cache.expire(name, 6)
        time.sleep(4)
        cache.prefetch("prefetched", "host-1")
        for name, hosts in MOVES.items():
            for host in hosts:
                cache.move(name, f"host-{host}")
        time.sleep(4.5)
        left = sorted(it["session"]["name"] for it in cache.sessions())
    if "control" in left:
        raise NoScene("the control is late too")
    print(f"2.5 s after the end of their lifetimes, these are left: {left}")
    return int(bool(left))


if __name__ == "__main__":
    exit_with(main)
