"""A host that is over its `cache_write_budget` evicts only copies, although the other hosts are empty.

docs/promises.md: tensorkeel tries to "move idle sessions to other hosts rather than evict them".

One of three hosts slowly takes half as much again as its memory. Its budget leaves most of that off the
drives. Cause: a host in debt to its budget does not migrate. The control has no drives at all.
"""

# Seconds: 20
# Needs: nothing

import time

from keyed import readable, store
from scene import IS_CONTROL, MIB, NAMESPACE, exit_with, local_cluster

NAMES = [f"agent-{number}" for number in range(24)]


def main():
    drives = {} if IS_CONTROL else {"disk": "128MiB", "write_budget": "100kB"}
    with local_cluster(3, "64MiB", node_args=["--spare-copies=never"], **drives) as cluster:
        cache = cluster.connect(0).cache(NAMESPACE)
        for name in NAMES:
            store(cache, name, 4, MIB)
            time.sleep(0.5)
        used = [cluster.connect(host).status()["used_bytes"] // MIB for host in range(3)]
        reader = cluster.connect(2).cache(NAMESPACE)
        lost = sum(readable(reader, name) < 4 for name in NAMES)
    print(f"{lost} of {len(NAMES)} sessions have lost blocks, and the hosts used {used} of 64 MiB")
    return int(lost > 0)


if __name__ == "__main__":
    exit_with(main)
