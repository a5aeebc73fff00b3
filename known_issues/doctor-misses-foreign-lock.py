"""`doctor` passes a node that cannot start, because a node in another container has locked its data
directory.

docs/configuration.md: `doctor` checks the settings "against the machine, etcd and the network".

It runs in a pid namespace of its own. Cause: it looks for the lock in /proc/locks, which leaves out those of
other pid namespaces. In the control it shares the node's.
"""

# Seconds: 5
# Needs: root

import subprocess

from manual_cluster import Cluster
from scene import BINARY, IS_CONTROL, exit_with, require

CONTAINER = ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc"]


def main():
    with Cluster() as cluster:
        cluster.start("first")
        cluster.ready("first")

        def run(verb, folder):
            line = [BINARY, verb, "--name=second", "--host=second", "--memory=16MiB", "--listen=127.0.0.1:0"]
            line += [f"--socket={cluster.socket('second')}", f"--etcd-endpoints={cluster.endpoint}"]
            line += [f"--data-dir={cluster.dir}/{folder}"]
            inside = [] if IS_CONTROL else CONTAINER
            return subprocess.run([*inside, *line], capture_output=True, text=True, timeout=120)

        sound = run("doctor", "second")
        require(sound.returncode == 0, sound.stdout + sound.stderr)
        doctor, node = run("doctor", "first"), run("node", "first")
        require(node.returncode != 0, "the second node has run")
    print(f"doctor exits with {doctor.returncode}, and the node says: {node.stderr.strip().splitlines()[-1]}")
    return int(doctor.returncode == 0)


if __name__ == "__main__":
    exit_with(main)
