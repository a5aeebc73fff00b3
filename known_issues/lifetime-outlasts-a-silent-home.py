"""A lifetime does not end while the session's home is down, until that has restarted or is forgotten.

docs/policies.md: "A session with a lifetime is freed once its home has not used it for that long, up to a
second late."

The lifetime is 3 s, and the home is killed. The session is read from disk 12 s later. Only the home knows
when it last used the session, and the shard's owner cannot tell a dead home from one that is cut off and
still in use.
"""

# Seconds: 20

import time

import tensorkeel as tk
from scene import BINARY, NAMESPACE, append, exit_with, readable, written


def main():
    with tk.LocalCluster(hosts=4, memory="16MiB", disk="64MiB", metadata_members=1, binary=BINARY) as cluster:
        cache = cluster.connect(0).cache(NAMESPACE)
        append(cache.open("brief"), "brief", range(2))
        written(cluster, 0)
        cache.expire("brief", 3)
        cluster.kill(0)
        time.sleep(12)
        served = readable(cluster, 1, "brief")
    print(f"the session gave {served} blocks, 9 s after its end")
    return 1 if served else 0


if __name__ == "__main__":
    exit_with(main)
