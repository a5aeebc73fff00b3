"""The repeat of a partly evicted append gets `Full` if what is left of it leaves no room for all its blocks.

docs/semantics.md: "repeating an append whose blocks stand at that position succeeds and changes nothing".

Under a quota of 16 MiB a session gets 10 MiB in one append. Another evicts the last 2 MiB, and is freed.
The append is then repeated. With `--control` the session is truncated first.
"""

import sys

import tensorkeel as tk
from scene import MIB, NAMESPACE, NoScene, append, block, exit_with, readable


def main():
    keys, blocks = [f"agent/{i}".encode() for i in range(10)], [block("agent", i) for i in range(10)]
    with tk.LocalCluster(1, "64MiB", metadata_members=1) as cluster:
        cache = cluster.connect(0).cache(NAMESPACE)
        cache.set_quota(16 * MIB)
        session = cache.open("agent")
        session.append(keys, blocks)
        append(cache.open("other"), "other", range(7))
        cache.free("other")
        if readable(cluster, 0, "agent") != 8:
            raise NoScene("the session has not lost just its last chunk")
        if "--control" in sys.argv:
            session.truncate(0)
        try:
            session.append(keys, blocks, at=0)
        except tk.Full as error:
            print(error)
            return 1
    return 0


exit_with(main)
