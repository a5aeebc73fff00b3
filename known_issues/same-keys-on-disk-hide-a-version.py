"""A search by `versions` misses blocks on the drives, if many sessions there have the same keys with other
bytes.

docs/semantics.md: `resolve(keys)` "gives the longest prefix that can be had, from puts or sessions".

Eight sessions have the same keys, and are only on the drives. Each one's versions are asked for.
Cause: only three such sessions are tried. The control has two.
"""

# Seconds: 20
# Needs: nothing

import time

from keyed import keys
from scene import IS_CONTROL, KIB, NAMESPACE, block, exit_with, local_cluster, readable, require, written

NAMES, KEYS = [f"agent-{number}" for number in range(2 if IS_CONTROL else 8)], keys("prompt", 4)


def main():
    with local_cluster(3, "16MiB", disk="128MiB") as cluster:
        cache, versions = cluster.connect(0).cache(NAMESPACE), {}
        for name in NAMES:
            versions[name] = cache.open(name).append(KEYS, [block(name, i, 64 * KIB) for i in range(4)])
        written(cluster, 0)
        cluster.stop()
        cluster.start()
        time.sleep(5)
        cache = cluster.connect(1).cache(NAMESPACE)
        found = [len(cache.resolve(KEYS, versions=versions[name])) for name in NAMES]
        require(all(readable(cluster, 2, name) == 4 for name in NAMES), "a session is not on the drives")
    print(f"of 4 blocks each, the searches found {found}, and reads by name found all")
    return int(min(found) < 4)


if __name__ == "__main__":
    exit_with(main)
