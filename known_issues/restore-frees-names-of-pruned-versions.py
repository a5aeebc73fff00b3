"""After one restore with every node back, a version that was pruned since the backup takes other contents.

A trainer that resumes from an earlier step does just that. Two engines then have different bytes as m@2.

docs/runbook.md: once a node that knew such a version has started, other contents are a `Conflict`.

Cause: `Catalog::admit_model` (crates/catalog/src/watermark.rs) keeps only a model's latest record, which a
deleted name leaves at the next write. So `archive_forgotten` does not find it on any node.

The control prunes nothing.
"""

# Seconds: 15
# Needs: nothing

import time

import tensorkeel as tk
from operated_cluster import Cluster
from scene import IS_CONTROL, block, exit_with


def load(node, version):
    with node.connect().weights("m", version) as model:
        return bytes(model.shards["w"])


def main():
    with Cluster(3) as c:
        file, trainer = c.dir / "catalog.backup", c[0].connect()
        trainer.publish("m", "1", {"w": block("w", 1)})
        c.on_etcd("metadata", "backup", file)
        trainer.publish("m", "2", {"w": block("w", 2)})
        copies = [load(node, "2") for node in c.nodes]
        for step in "345":
            trainer.publish("m", step, {"w": block("w", step)})
            time.sleep(0.5)
            if not IS_CONTROL:
                print("pruned", trainer.prune("m", keep_last=2))
        c.etcd.kill()
        c.stop()
        c.start_etcd(wipe=True)
        c.on_etcd("metadata", "restore", file)
        c.start()
        try:
            c[0].connect().publish("m", "2", {"w": block("other", 2)})
        except tk.Conflict as error:
            print("refused:", error)
            return 0
        differs = load(c[1], "2") not in copies
        print("m@2 has other contents than every node has served under that name:", differs)
        return int(differs)


if __name__ == "__main__":
    exit_with(main)
