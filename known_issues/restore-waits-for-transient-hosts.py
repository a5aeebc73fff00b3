"""After a restore, nothing can be published until the transient hosts of the backup are forgotten by hand.

Three hosts and two spot hosts run when the catalog is backed up. The spot hosts vanish and expire. etcd is
then lost and restored, and all three lasting hosts come back. Each publish of a new version is `Unavailable`,
also long after `expire_after`, although the missing hosts never had a saved copy.

The promise: docs/turnover.md, a transient node keeps no saved weights, and any number of them can vanish.

Cause: `Backup::store` in crates/catalog/src/backup.rs leaves out the members' `transient` mark, and
`Catalog::restore` lists every member as absent. `ensure_name_is_known` in crates/node/src/saves/publish.rs
refuses while two are, and the absent never expire.

In the control the backup is made before the spot hosts join.
"""

# Seconds: 30

import time

import tensorkeel as tk
from operated_cluster import Cluster
from scene import IS_CONTROL, exit_with, until


def main():
    with Cluster(3, "--expire-after", "3s") as cluster:
        lasting, backup = list(cluster.nodes), cluster.dir / "backup"
        cluster[0].connect().publish("model", "1", {"weights": b"1" * 1000})
        if IS_CONTROL:
            cluster.on_etcd("metadata", "backup", backup)
        spot = [cluster.add("--transient") for _ in range(2)]
        if not IS_CONTROL:
            cluster.on_etcd("metadata", "backup", backup)
        for node in spot:
            node.kill()
        until("the spot hosts have expired", lambda: len(cluster[0].json("status")["members"]) == 3)
        cluster.stop()
        cluster.start_etcd(wipe=True)
        cluster.on_etcd("metadata", "restore", backup)
        cluster.start(nodes=lasting)
        time.sleep(10)
        try:
            cluster[0].connect().publish("model", "2", {"weights": b"2" * 1000})
        except tk.Unavailable as error:
            print(f"the publish has failed: {error}")
            return int("not back since the restore" in str(error))
    print("the publish has succeeded")
    return 0


if __name__ == "__main__":
    exit_with(main)
