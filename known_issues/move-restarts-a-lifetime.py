"""A drain or a move begins a session's lifetime again, although no engine has used it.

docs/policies.md: "A session with a lifetime is freed once its home has not used it for that long, up to a
second late." Only a restart of the home is said to begin the time again.

The lifetime is 8 s. After 6 s the home is drained. With `control` it is not.
"""

# Seconds: 20

import sys
import time

import tensorkeel as tk
from scene import BINARY, NAMESPACE, append, drain, exit_with, until


def main():
    with tk.LocalCluster(hosts=3, memory="16MiB", metadata_members=1, binary=BINARY) as cluster:
        cache = cluster.connect(0).cache(NAMESPACE)
        append(cache.open("brief"), "brief", [0])
        cache.expire("brief", 8)
        began, observer = time.monotonic(), cluster.connect(1)
        time.sleep(6)
        if "control" not in sys.argv:
            drain(cluster, 0, 1)
        until("the session has expired", lambda: not observer.sessions(), 30)
        took = time.monotonic() - began
    print(f"a lifetime of 8 s ended after {took:.1f} s")
    return int(took > 11)


if __name__ == "__main__":
    exit_with(main)
