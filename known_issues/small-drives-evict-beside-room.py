"""Small drives evict sessions while a few large ones have room.

docs/disks.md of 0.1.0: "A new fragment first goes to another host that has room".

Two of eight hosts have large drives, on which all sessions would fit twice. Each chunk has two copies.
Cause: a planner looks along the ring only until it has enough hosts of the largest size that it has seen.
In the control the same space is spread evenly.
"""

# Seconds: 25
# Needs: nothing

import time

from disk_cluster import Cluster, hosts
from keyed import store
from scene import IS_CONTROL, MIB, exit_with, until

SIZES_MIB = [104] * 8 if IS_CONTROL else [320] * 2 + [32] * 6


def main():
    nodes = hosts(8, "--memory=32MiB", "--cache-stripe=1+1")
    for flags, size in zip(nodes.values(), SIZES_MIB, strict=True):
        flags.append(f"--cache-disk={size}MiB")
    with Cluster(nodes) as cluster:
        time.sleep(8)
        names = []
        for number in range(14):
            for host in nodes:
                names.append(f"{host}-{number}")
                store(cluster.cache(host), names[-1], 2, MIB)
            until("they are written", lambda: all(cluster.on_disk(name) == (2, 2) for name in names[-8:]))
        cluster.settled(calm=3)
        lost, fill = sum(cluster.on_disk(name)[0] < 2 for name in names), cluster.fill()
    print(f"{lost} of {len(names)} sessions are not whole on the drives, which are {fill} percent full")
    return int(lost > 0)


if __name__ == "__main__":
    exit_with(main)
