"""A prompt with over 256 forks on one host is evicted, although the other hosts are empty.

docs/semantics.md of 0.1.0: "While another node has room, the `memory` policy moves idle sessions there
first".

A prompt takes over half of a host's memory, and has 300 idle forks, which have appended nothing. Another
session then grows there. Cause: sessions that share chunks move together, and more than 256 all stay. The
control has 30 forks.
"""

# Seconds: 20
# Needs: nothing

import time

from keyed import readable, store
from scene import IS_CONTROL, MIB, NAMESPACE, append, exit_with, local_cluster

FORKS, BLOCKS = 30 if IS_CONTROL else 300, 40


def main():
    with local_cluster(3, "64MiB", node_args=["--spare-copies=never"]) as cluster:
        cache = cluster.connect(0).cache(NAMESPACE)
        store(cache, "prompt", BLOCKS, MIB)
        for number in range(FORKS):
            cache.fork("prompt", f"fork-{number}").resolve().release()
        time.sleep(3)
        busy = cache.open("busy")
        for index in range(36):
            append(busy, "busy", [index])
            time.sleep(0.2)
        used = [cluster.connect(host).status()["used_bytes"] // MIB for host in range(3)]
        reader = cluster.connect(used.index(min(used))).cache(NAMESPACE)
        left = min(readable(reader, f"fork-{number}") for number in range(10))
    print(f"a fork is left with {left} of {BLOCKS} blocks, and the hosts use {used} of 64 MiB")
    return int(left < BLOCKS)


if __name__ == "__main__":
    exit_with(main)
