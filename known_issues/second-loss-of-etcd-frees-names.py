"""If etcd is lost twice, and one backup is restored both times, a later version's name takes other contents.

docs/runbook.md: once a node that knew such a version has started, other contents are a `Conflict`.

After the first restore only etcd's archive has the name, and no watermark. The control restores once.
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
        for _ in range(1 if IS_CONTROL else 2):
            c.stop()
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
