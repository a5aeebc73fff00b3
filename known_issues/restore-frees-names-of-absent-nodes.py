"""After a restore, a later version's name takes other contents until a node that knew it has started.

docs/semantics.md: a version's name means one set of contents for ever.

Two hosts of four save a version after the backup. Only the other two start after the restore.
"""

# Seconds: 30
# Needs: nothing

import subprocess
import tempfile

import tensorkeel as tk
from scene import BINARY, exit_with


def main():
    with (
        tempfile.TemporaryDirectory() as folder,
        tk.LocalCluster(hosts=4, memory="32MiB", metadata_members=1) as cluster,
    ):

        def metadata(*words):
            etcd = f"--etcd-endpoints={cluster.metadata.endpoints[0]}"
            subprocess.run([BINARY, "metadata", *words, f"{folder}/backup", etcd], check=True)

        metadata("backup")
        for host in 2, 3:
            cluster.kill(host)
        cluster.connect(0).publish("policy", "1", {"weights": b"first"})
        for host in 0, 1:
            cluster.kill(host)
        metadata("restore", "--replace", "--force", "--initial-hosts=2")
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
