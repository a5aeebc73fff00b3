"""Keys that forks have inherited are missed once their parent is truncated, if the forks are on many hosts.

docs/semantics.md: a session's blocks are found by keys that begin at its first block. 0.1.0 excepts only a
parent that was freed.

Four hosts fork a prompt after 10 blocks, and five after 150. The parent is truncated, and its first 40 keys
are sought. Cause: only four hosts are indexed at an earlier chunk's first key, and those part from the prompt
within it. In the control the parent stays whole.
"""

# Seconds: 20
# Needs: nothing

import time

from keyed import blocks, count, keys, store
from scene import IS_CONTROL, KIB, NAMESPACE, exit_with, local_cluster

SOUGHT = 40


def main():
    with local_cluster(10, "16MiB") as cluster:
        caches = [cluster.connect(host).cache(NAMESPACE) for host in range(10)]
        store(caches[0], "prompt", 192, KIB)
        for host in range(1, 10):
            time.sleep(0.5)
            fork, own = (
                caches[host].fork("prompt", f"fork-{host}", blocks=10 if host < 5 else 150),
                keys(host, 70),
            )
            fork.append(own, blocks(own, KIB))
            fork.resolve().release()
        time.sleep(2)
        if not IS_CONTROL:
            caches[0].open("prompt").truncate(0)
        time.sleep(8)
        found = count(caches[0].resolve(keys("prompt", SOUGHT)))
    print(f"{found} of {SOUGHT} blocks are found, which five forks have")
    return int(found < SOUGHT)


if __name__ == "__main__":
    exit_with(main)
