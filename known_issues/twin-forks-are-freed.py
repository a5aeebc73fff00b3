"""A full disk evicts the least recently used session from its tail (D6), and only as much as it needs.

Steps: a session of 20 blocks is forked, each fork gets one block more, and the parent is freed. Other
sessions fill the drives until those have evicted a few blocks. All is idle for 130 s. `twins`: one host,
and two forks. `orphan`: one fork, and its home restarts. `elsewhere`: one fork, which is made on a second
host. The control has one fork and no restart.

Exits 1 if a fork is freed with the blocks that were still on the drive.
"""

# Seconds: 180

import sys
import time
from concurrent.futures import ThreadPoolExecutor

import tensorkeel as tk
from scene import BINARY, NAMESPACE, NoScene, append, exit_with, fragments, readable, terminate, written


def is_lost(case):
    forks, flags = ["agent", "twin"] if case == "twins" else ["agent"], ["--forget-lost-after=30s"]
    host = int(case == "elsewhere")
    options = {"disk": "128MiB", "metadata_members": 1, "node_args": flags, "binary": BINARY}
    with tk.LocalCluster(host + 1, "32MiB", **options) as cluster:
        cache = cluster.connect(0).cache(NAMESPACE)
        parent = cache.open("parent")
        for index in range(20):
            append(parent, "agent", [index])
            written(cluster, 0)
        for name in forks:
            append(cluster.connect(host).cache(NAMESPACE).fork("parent", name), name, [20])
            written(cluster, host)
        cache.free("parent")
        others = 0
        while fragments(cluster, [0])[0] - others > 19:
            append(cluster.connect(host).cache(NAMESPACE).open(f"other-{others}"), f"other-{others}", [0])
            written(cluster, host)
            others += 1
        left = fragments(cluster, [0])[0] - others
        if left <= 0:
            raise NoScene("no block is left")
        if case == "orphan":
            terminate(cluster, 0)
            cluster.restart(0)
        time.sleep(130)
        count = max(readable(cluster, host, name) for name in forks)
        now = fragments(cluster, [0])[0] - others
        print(f"{case}: the drive kept {left} blocks. 130 s later it has {now}, and a read gives {count}")
        return count < left


def main():
    with ThreadPoolExecutor() as pool:
        control, *tests = pool.map(is_lost, ["control", *(sys.argv[1:] or ["twins"])])
    if control:
        raise NoScene("the control loses it too")
    return int(any(tests))


exit_with(main)
