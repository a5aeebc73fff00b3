"""While some host is always waiting to expire, versions pile up without a bound, although each step prunes.

A fleet that loses a spot host every hour does that. Each loss pins the versions of that moment, and the
next loss pins them again, long after the first host has expired. Even those that were superseded before the
host had joined stay. The manual promises that a step costs the same however many came before, and that
transient hosts may come and go.

Cause: a horizon (crates/catalog/src/horizons.rs) is only an upper bound, so `may_be_known` in
crates/node/src/weights/pruning.rs spares every older version too, also those that the host has disclaimed
in earlier prunes. Until 21d433d9 those were deleted.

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
                trainer.prune("policy", keep_last=KEEP)
            counts.append(len(trainer.models()))
            spot.kill()
            if IS_CONTROL:
                cluster.on_etcd("forget", spot.name)
            time.sleep(max(0, began + 4 - time.monotonic()))
        members = [it["name"] for it in cluster[0].json("status")["members"]]
        require(len(members) <= 8, "the dead hosts do not expire")
        oldest = min(int(it["version"]) for it in trainer.models())
    print(f"versions before each loss, with keep_last={KEEP}: {counts}. The oldest is {oldest}")
    return int(counts[-1] > KEEP * LOSSES // 2)


if __name__ == "__main__":
    exit_with(main)
