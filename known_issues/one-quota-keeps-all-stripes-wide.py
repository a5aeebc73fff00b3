"""One small namespace near its quota keeps nearly empty drives from restoring any parity, for all namespaces.

docs/disks.md: "A group narrows while a host is out, if none can replace it and the drives are under half
full", and "Lost fragments are made again within `repair_after` of a host's loss".

Four hosts have drives that are a few percent full. Another namespace has a quota of 1 MiB, and uses most of
it. A host is killed, and 15 times `repair_after` later a second. Sessions that have no quota are lost.
Cause: `Holder::report` gives the greater of the drives' `Fill` and that of the fullest quota, and
`Planner::choose` narrows only if every holder reports `Fill::Low`. `full-drives-keep-stripes-wide` needs
full drives. In the control the same is stored without the quota.
"""

# Seconds: 40
# Needs: nothing

import time

from disk_cluster import Cluster, hosts
from keyed import readable, store
from scene import IS_CONTROL, KIB, MIB, exit_with, require, until

NAMES = [f"agent-{number}" for number in range(10)]


def main():
    with Cluster(hosts(4, "--memory=64MiB", "--cache-disk=64MiB", "--repair-after=1s")) as cluster:
        small = cluster.cache("n0", "small")
        if not IS_CONTROL:
            small.set_quota(MIB)
        for number in range(9):
            store(small, f"other-{number}", 4, 64 * KIB)
            cluster.written()
        for name in NAMES:
            store(cluster.cache("n0"), name, 4, 64 * KIB)
        until("all is written", lambda: all(cluster.on_disk(name) == (4, 4) for name in NAMES))
        cluster.stop_and_start()
        fill = cluster.fill()
        require(max(fill) < 20, "the drives are too full")
        cluster.kill("n0")
        time.sleep(15)
        cluster.kill("n1")
        time.sleep(4)
        lost = sum(readable(cluster.cache("n2"), name) < 4 for name in NAMES)
    print(f"with drives {fill} percent full, a second death 15 s after the first cost {lost} of 10 sessions")
    return int(lost > 0)


if __name__ == "__main__":
    exit_with(main)
