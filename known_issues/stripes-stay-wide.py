"""While one of four hosts is drained, or down, stripes are not cut anew, so one other host's stop costs
misses.

docs/disks.md: a stripe "outlasts any one host", "a cluster of fewer hosts ... uses narrower stripes, also
while a host is away. What was written wider is cut anew". docs/policies.md: "a rolling restart, one host
at a time, misses no block".

Sessions are only on disk. Host 0 is drained (or with `dead`, killed). Six times `repair_after` later host
1 gets SIGTERM, and host 2 reads. In the control, host 0 is also forgotten.
"""

# Seconds: 50

import sys
import time

import tensorkeel as tk
from scene import BINARY, NAMESPACE, NoScene, append, drain, exit_with, forget, fragments, readable, terminate

NAMES = [f"s{i}" for i in range(24)]


def missed(is_forgotten):
    options = {"disk": "128MiB", "lease": 1, "metadata_members": 1, "node_args": ["--repair-after=2s"]}
    with tk.LocalCluster(4, "64MiB", binary=BINARY, **options) as cluster:
        for at, name in enumerate(NAMES):
            append(cluster.connect(at % 4).cache(NAMESPACE).open(name), name, range(3), 400_000)
        cluster.stop()
        cluster.start()
        if "dead" in sys.argv:
            cluster.kill(0)
        elif not drain(cluster, 0, 1):
            raise NoScene("the drain failed")
        elif is_forgotten:
            terminate(cluster, 0)
        if is_forgotten:
            forget(cluster, 0)
        time.sleep(12)
        print("  fragments on hosts 1 to 3:", fragments(cluster, [1, 2, 3]))
        terminate(cluster, 1)
        return sum(readable(cluster, 2, name) < 3 for name in NAMES)


def main():
    if missed(True):
        raise NoScene("the control missed too")
    count = missed(False)
    print(f"{count} of {len(NAMES)} sessions were missed")
    return int(count > 0)


if __name__ == "__main__":
    exit_with(main)
