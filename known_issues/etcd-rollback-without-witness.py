"""An etcd that has lost a publish gives its name other contents, if all who have seen it are down.

docs/semantics.md: a version's name means one set of contents for ever.

Two hosts of four save a version while the others are down. Then etcd goes back to an old disk,
and the pairs change places.
"""

# Seconds: 30
# Needs: nothing

import shutil
from pathlib import Path

import tensorkeel as tk
from scene import exit_with


def main():
    with tk.LocalCluster(hosts=4, memory="32MiB", metadata_members=1) as cluster:
        for host in 2, 3:
            cluster.kill(host)
        (disk,) = Path(cluster.data_dir(0)).parent.rglob("member")
        cluster.metadata.kill()
        old_disk = shutil.copytree(disk, disk.parent.with_name("old-disk"))
        cluster.metadata.restart()
        cluster.connect(0).publish("policy", "1", {"weights": b"first"})
        for host in 0, 1:
            cluster.kill(host)
        cluster.metadata.kill()
        shutil.rmtree(disk)
        old_disk.rename(disk)
        cluster.metadata.restart()
        for host in 2, 3:
            cluster.restart(host)
        try:
            cluster.connect(2).publish("policy", "1", {"weights": b"second"})
        except tk.Error as error:
            print(f"other contents were refused: {error}")
            return 0
    print("policy@1 was acknowledged twice, with different contents")
    return 1


if __name__ == "__main__":
    exit_with(main)
