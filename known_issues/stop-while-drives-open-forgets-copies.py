"""A node that gets SIGTERM while it is still opening its drives does not wait for the copies that it owes.

docs/policies.md: "A node that has written to disk while no other host could also waits, for up to 20 s,
until one that is back has its copies." Host 0 writes while host 1 is away. Host 1 returns. The cluster is
stopped and started, and host 0 gets SIGTERM at once. In the control it has opened its drives first.
"""

# Seconds: 30

import tensorkeel as tk
from scene import BINARY, NAMESPACE, NoScene, append, exit_with, fragments, terminate, written


def copied(is_open):
    options = {"disk": "256MiB", "disk_rate": "3MB", "metadata_members": 1}
    with tk.LocalCluster(2, "32MiB", binary=BINARY, **options) as cluster:
        terminate(cluster, 1)
        session = cluster.connect(0).cache(NAMESPACE).open("agent")
        for index in range(8):
            append(session, "agent", [index])
        written(cluster, 0)
        cluster.restart(1)
        cluster.wait_ready()
        cluster.stop()
        cluster.start()
        if is_open:
            cluster.wait_ready()
        [own] = fragments(cluster, [0])
        terminate(cluster, 0)
        [count] = fragments(cluster, [1])
        print(f"host 0 had found {own} chunks, and host 1 has {count} of 8")
        return count


def main():
    if copied(is_open=True) < 8:
        raise NoScene("the control missed chunks")
    return int(copied(is_open=False) < 8)


if __name__ == "__main__":
    exit_with(main)
