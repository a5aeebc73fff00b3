"""A node that can open none of its drives says that it is ready, and keeps no second copy of a session.

docs/promises.md: as a best effort, each session has a second copy, in memory or on disk. With `cache_disk`
there are no standby copies, since the drives are meant to have the sessions.

No host can write to its `cache_dirs`. A session is appended, its home is killed 5 s later, and another host
reads it. The control has no `cache_disk`.
"""

# Seconds: 20

import time

import tensorkeel as tk
from scene import NAMESPACE, NoScene, append, exit_with, readable

BLOCKS = 4


def missed(**options):
    with tk.LocalCluster(hosts=3, memory="64MiB", metadata_members=1, **options) as cluster:
        append(cluster.connect(0).cache(NAMESPACE).open("agent"), "agent", range(BLOCKS))
        time.sleep(5)
        is_ready = cluster.connect(0).status()["ready"]
        cluster.kill(0)
        time.sleep(1)
        return is_ready, BLOCKS - readable(cluster, 1, "agent")


def main():
    if missed() != (True, 0):
        raise NoScene("the control missed blocks")
    is_ready, count = missed(disk="64MiB", node_args=["--cache-dirs=/dev/null/cache"])
    print(f"ready: {is_ready}; {count} of {BLOCKS} blocks were lost with their home (none in the control)")
    return 1 if is_ready and count else 0


if __name__ == "__main__":
    exit_with(main)
