"""Drives that are over half full keep stripes wide while one of four hosts is out, so another host's stop
costs misses.

docs/disks.md: a stripe "outlasts any one host". A cache's drives are full in the steady state.

More is written than the drives hold, and the last eight sessions are only on disk. Host 0 is killed. Ten
times `repair_after` later host 1 gets SIGTERM, and host 2 reads those eight. In the control only they were
written.
"""

# Seconds: 50
# Needs: nothing

import time

import tensorkeel as tk
from scene import BINARY, NAMESPACE, NoScene, append, exit_with, readable, terminate, written

RECENT = [f"recent-{i}" for i in range(8)]


def missed(older):
    options = {"disk": "24MiB", "lease": 1, "metadata_members": 1, "node_args": ["--repair-after=1s"]}
    with tk.LocalCluster(4, "64MiB", binary=BINARY, **options) as cluster:
        for at, name in enumerate([f"older-{i}" for i in range(older)] + RECENT):
            append(cluster.connect(at % 4).cache(NAMESPACE).open(name), name, range(2))
            written(cluster, at % 4)
        cluster.stop()
        cluster.start()
        cluster.kill(0)
        time.sleep(10)
        if any(readable(cluster, 1, name) < 2 for name in RECENT[-1:]):
            raise NoScene("the first loss cost misses")
        terminate(cluster, 1)
        count = sum(readable(cluster, 2, name) < 2 for name in RECENT)
        print(f"beside {older} older sessions, {count} of the {len(RECENT)} most recent were missed")
        return count


def main():
    if missed(older=0):
        raise NoScene("the control missed too")
    return int(missed(older=40) > 0)


if __name__ == "__main__":
    exit_with(main)
