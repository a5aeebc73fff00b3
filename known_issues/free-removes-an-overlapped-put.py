"""A free removes blocks that were put for a session, although a put for none has named some of their keys.

docs/semantics.md, "What is put for a session": "It leaves all of a put's blocks if a put for another
session, or for none, has named any of their keys." Only one that "begins in the middle of them" may not.

Keys 1 to 4 are put for a session on host 0. Keys 0 to 2 are put for none on host 1, and the session is
freed. In the control that put is made on host 0.
"""

# Seconds: 10

import time

import tensorkeel as tk
from scene import NAMESPACE, NoScene, exit_with


def run(cluster, host):
    caches, name = [cluster.connect(it).cache(NAMESPACE) for it in range(3)], f"agent-{host}"
    keys = [f"{name}/{index}".encode() for index in range(5)]
    caches[0].open(name)
    caches[0].put(keys[1:], keys[1:], freed_with=(NAMESPACE, name))
    time.sleep(1.5)
    caches[host].put(keys[:3], keys[:3])
    caches[0].free(name)
    time.sleep(1.5)
    found = len(caches[2].resolve(keys[1:]))
    print(f"with the second put on host {host}, {found} of 4 blocks are left")
    return found


def main():
    with tk.LocalCluster(hosts=3, memory="64MiB", metadata_members=1) as cluster:
        if run(cluster, 0) < 4:
            raise NoScene("the control lost blocks")
        return int(run(cluster, 1) < 4)


if __name__ == "__main__":
    exit_with(main)
