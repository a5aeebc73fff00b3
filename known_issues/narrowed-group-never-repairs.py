"""Once a warm cluster of eight hosts has become seven, what is on its drives is never repaired again.

Hosts are lost one at a time, each is forgotten, and each loss is followed by ten times `repair_after`. The
second leaves every chunk without parity, although six hosts are up and every group has its four holders. The
third loses everything.

Likely cause: `Target::make` (crates/protocol/src/disk/reconcile.rs) takes cutting anew for a repair only if
`needed <= layout.data()`. A 6+2 chunk in a group that is now 3+1 is therefore only a move, even with no
parity left, and full drives refuse moves. This is akin to `full-drives-keep-stripes-wide`, but there the
group cannot be made whole. Here it has narrowed, and a repair would need no more space than the chunks had.

In the control the drives are a third full.
"""

# Seconds: 85
# Needs: nothing

import subprocess
import time

from disk_cluster import Cluster, hosts
from keyed import readable, store
from scene import BINARY, IS_CONTROL, KIB, NoScene, exit_with


def main():
    with Cluster(hosts(8, "--memory=16MiB", "--cache-disk=16MiB", "--repair-after=3s")) as cluster:
        caches, names = (
            [cluster.cache(host) for host in cluster.flags],
            [f"s{i}" for i in range(60 if IS_CONTROL else 220)],
        )
        for i, name in enumerate(names):
            store(caches[i % 8], name, 4, 128 * KIB)
            cluster.written(f"n{i % 8}")
        cluster.stop_and_start()
        latest = names[-40:]
        for host in ("n7", "n6"):
            cluster.kill(host)
            subprocess.run(
                [BINARY, "forget", host, "--etcd-endpoints", cluster.etcd], capture_output=True, check=True
            )
            time.sleep(30)
        found = [cluster.on_disk(name) for name in latest]
        if any(blocks < 4 for blocks, _ in found):
            raise NoScene("the first two losses cost sessions")
        cluster.kill("n5")
        time.sleep(5)
        lost = sum(readable(cluster.cache("n0"), name) < 4 for name in latest)
        print(
            f"{found.count((4, 0))} of the 40 latest sessions were left without parity, "
            f"and one more host's loss cost {lost}"
        )
        return int(lost > 0)


if __name__ == "__main__":
    exit_with(main)
