"""Full drives sometimes leave recent sessions without parity for good, so one more host's death loses them.

docs/disks.md: lost fragments are made again within `repair_after`, and a repair may evict.

Eight hosts fill their drives with 6+2. Two are lost and forgotten, 30 s apart, with `repair_after` at 3 s.
A minute later a third is killed. It shows in about one run of eight, and the cause is not traced. Many
of the older sessions are left without parity in every run. In the control the drives have room.
"""

# Seconds: 150
# Needs: nothing

import subprocess
import time

from disk_cluster import Cluster, hosts
from keyed import readable, store
from scene import BINARY, IS_CONTROL, KIB, exit_with, require, within

NAMES = [f"s{i}" for i in range(220)]
RECENT = NAMES[-40:]


def main():
    disk = "64MiB" if IS_CONTROL else "16MiB"
    with Cluster(hosts(8, "--memory=16MiB", f"--cache-disk={disk}", "--repair-after=3s")) as cluster:
        for i, name in enumerate(NAMES):
            store(cluster.cache(f"n{i % 8}"), name, 4, 128 * KIB)
            cluster.written(f"n{i % 8}")
        cluster.stop_and_start()
        for host in ("n7", "n6"):
            cluster.kill(host)
            forget = [BINARY, "forget", host, "--etcd-endpoints", cluster.etcd]
            subprocess.run(forget, capture_output=True, check=True)
            time.sleep(30)
        require(all(cluster.on_disk(name)[0] == 4 for name in RECENT), "the first two losses cost sessions")

        def bare():
            return sum(cluster.on_disk(name)[1] < 4 for name in RECENT)

        within(lambda: not bare(), 30)
        left = bare()
        cluster.kill("n5")
        time.sleep(5)
        lost = sum(readable(cluster.cache("n0"), name) < 4 for name in RECENT)
    print(f"{left} of {len(RECENT)} recent sessions were left without parity, and one more death cost {lost}")
    return int(lost > 0)


if __name__ == "__main__":
    exit_with(main)
