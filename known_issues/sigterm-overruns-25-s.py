"""A node that cannot hand everything over exits more than 25 s after SIGTERM.

docs/policies.md: SIGTERM "takes 25 s at most".

It has 200 MiB of sessions, a cache on disk and a link of 4 MB/s. Cause: `STOP_TIME` bounds only the handover,
and the node's last steps come on top. The control has a tenth of the sessions.
"""

# Seconds: 40
# Needs: nothing

import time

from disk_cluster import Cluster, hosts
from keyed import store
from scene import IS_CONTROL, MIB, exit_with


def main():
    with Cluster(hosts(3, "--memory=256MiB", "--cache-disk=512MiB", "--link-rate=4MB")) as cluster:
        cache = cluster.cache("n0")
        for number in range(5 if IS_CONTROL else 50):
            store(cache, f"chat-{number}", 4, MIB)
        began = time.monotonic()
        cluster.terminate("n0")
        seconds = time.monotonic() - began
    print(f"the node exited {seconds:.1f} s after SIGTERM")
    return int(seconds > 25.2)


if __name__ == "__main__":
    exit_with(main)
