"""At its quota a namespace "evicts its own blocks", and gets `Full` only "if that would not be enough"
(docs/policies.md).

Steps: under a quota of 16 MiB, a session has 10 MiB. Its next turn keeps the first block and replaces the
other nine. The result is 10 MiB again. The turn is tried five times. With `--memory` the node has 16 MiB and
there is no quota. With `--control` the engine truncates first.
"""

# Seconds: 10

import sys
import time

import tensorkeel as tk
from scene import MIB, NAMESPACE, append, block, exit_with


def main():
    has_quota = "--memory" not in sys.argv
    with tk.LocalCluster(3, "64MiB" if has_quota else "16MiB", metadata_members=1) as cluster:
        cache = cluster.connect(0).cache(NAMESPACE)
        if has_quota:
            cache.set_quota(16 * MIB)
        append(cache.open("agent"), "old", range(10))
        keys = [b"old/0", *(f"new/{i}".encode() for i in range(1, 10))]
        if "--control" in sys.argv:
            cache.open("agent").truncate(1)
        for _ in range(5):
            try:
                turn = cache.turn("agent")
                with turn.resolve(keys) as blocks:
                    found = len(blocks)
                del blocks
                turn.append(keys[found:], [block("new", i) for i in range(found, 10)], at=found)
                return 0
            except tk.Full as error:
                print(error)
                time.sleep(1)
    return 1


exit_with(main)
