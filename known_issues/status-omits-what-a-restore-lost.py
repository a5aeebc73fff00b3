"""After a restore from an older backup, `saved_shards` is 0 on the only holders of a later version.

journal/bug-drain-ignores-versions-that-a-restore-lost.md, "What is left". Zero should mean that the node
can be taken away. Its drain does wait.

A version is published after a backup, which is then restored.
"""

# Seconds: 20

import subprocess

from by_hand import Cluster
from scene import BINARY, NoScene, block, exit_with, until, within


def main():
    with Cluster(2) as cluster:

        def metadata(*arguments):
            endpoints = f"--etcd-endpoints=127.0.0.1:{cluster.port}"
            subprocess.run([BINARY, "metadata", *arguments, endpoints], check=True)

        def start_nodes():
            client, _ = map(cluster.start_node, "ab")
            until("it is ready", lambda: client.status()["ready"])
            return client

        cluster.start_etcd("etcd")
        client = start_nodes()
        metadata("backup", cluster.dir / "older")
        client.publish("model", "1", {"0": block("model", 0)})
        cluster.kill("a", "b")
        metadata("restore", cluster.dir / "older", "--replace")
        client = start_nodes()
        if not list(cluster.dir.glob("a/weights-1/*/*")):
            raise NoScene("the node has no files")
        is_zero = within(lambda: client.status()["saved_shards"] == 0, 10)
        print("saved_shards is", client.status()["saved_shards"])
        return int(is_zero)


exit_with(main)
