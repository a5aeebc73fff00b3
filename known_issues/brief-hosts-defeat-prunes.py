"""Versions pile up while some host is always waiting to expire that came and went between two prunes.

The manual promises that transient hosts may come and go.

Cause: a node disclaims old versions only when a prune asks it (crates/node/src/weights/pruning.rs). One that
was never asked has only a horizon, which spares every older version.

No transient host ever loads a version. In the control each is forgotten once it has died.
"""

# Seconds: 90
# Needs: nothing

import time

from operated_cluster import Cluster
from scene import IS_CONTROL, exit_with, require

KEEP, LOSSES = 3, 12


def main():
    with Cluster(3, "--expire-after=8s", memory="16MiB") as cluster:
        trainer, counts, step = cluster[0].connect(), [], 0
        for _ in range(LOSSES):
            spot, began = cluster.add("--transient"), time.monotonic()
            for _ in range(KEEP):
                step += 1
                trainer.publish("policy", str(step), {"weights": str(step).encode()})
            spot.kill()
            if IS_CONTROL:
                cluster.on_etcd("forget", spot.name)
            trainer.prune("policy", keep_last=KEEP)
            counts.append(len(trainer.models()))
            time.sleep(max(0, began + 4 - time.monotonic()))
        members = [it["name"] for it in cluster[0].json("status")["members"]]
        require(len(members) <= 8, "the dead hosts do not expire")
        oldest = min(int(it["version"]) for it in trainer.models())
    print(f"versions after each loss, with keep_last={KEEP}: {counts}. The oldest is {oldest}")
    return int(counts[-1] > KEEP * LOSSES // 2)


if __name__ == "__main__":
    exit_with(main)
