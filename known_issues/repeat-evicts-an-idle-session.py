"""The repeat of an append "succeeds and changes nothing" (docs/semantics.md), yet evicts.

It first reserves memory for a second copy of its blocks, and does without only if that is refused.

Steps: under a quota of 24 MiB, two sessions have 10 MiB each. The append of one is repeated. The other then
lacks blocks. With `--memory` the node has 24 MiB and there is no quota. `--control` leaves out the repeat.
"""

# Seconds: 5

import sys

import tensorkeel as tk
from scene import BINARY, MIB, NAMESPACE, NoScene, append, block, exit_with, readable


def main():
    has_quota = "--memory" not in sys.argv
    with tk.LocalCluster(1, "64MiB" if has_quota else "24MiB", metadata_members=1, binary=BINARY) as cluster:
        cache = cluster.connect(0).cache(NAMESPACE)
        if has_quota:
            cache.set_quota(24 * MIB)
        append(cache.open("idle"), "idle", range(10))
        append(session := cache.open("agent"), "agent", range(10))
        if readable(cluster, 0, "idle") != 10:
            raise NoScene("the two sessions do not fit")
        if "--control" not in sys.argv:
            keys = [f"agent/{i}".encode() for i in range(10)]
            session.append(keys, [block("agent", i) for i in range(10)], at=0)
        print(f"the idle session has {(left := readable(cluster, 0, 'idle'))} of its 10 blocks")
        return int(left < 10)


exit_with(main)
