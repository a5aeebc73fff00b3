"""Restoring the same backup a second time lets a later version's name take other contents, with every node up
on its own disk.

All three nodes have loaded m@2, which the backup lacks. After the first restore its name is protected. After
the second it is not, although all nodes that knew it have started and it was never deleted (so not
restore-frees-names-of-absent-nodes).

Cause: `archive_forgotten` moves the knowledge from the watermarks into etcd's archive, and the new
generation's watermarks have no archived names. `restore --replace` then deletes that archive, although it
carries over the replaced members. The control restores once.
"""

# Seconds: 30
# Needs: nothing

import time

import tensorkeel as tk
from operated_cluster import Cluster
from scene import IS_CONTROL, block, exit_with


def main():
    with Cluster(3) as c:
        file = c.dir / "catalog.backup"
        c[0].connect().publish("m", "1", {"w": block("w", 1)})
        c.on_etcd("metadata", "backup", file)
        c[0].connect().publish("m", "2", {"w": block("w", 2)})
        for node in c.nodes:
            with node.connect().weights("m", "2"):
                pass
        for attempt in range(1 if IS_CONTROL else 2):
            c.stop()
            if attempt == 0:
                c.start_etcd(wipe=True)
            c.on_etcd("metadata", "restore", file, "--replace")
            c.start()
            time.sleep(2)
        try:
            c[0].connect().publish("m", "2", {"w": block("other", 2)})
        except tk.Conflict as error:
            print("refused:", error)
            return 0
        with c[1].connect().weights("m", "2") as model:
            print("m@2 has taken other contents:", bytes(model.shards["w"]) == block("other", 2))
        return 1


if __name__ == "__main__":
    exit_with(main)
