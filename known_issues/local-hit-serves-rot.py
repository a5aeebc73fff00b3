"""A bit flips in a node's memory, and a resolve on that host gives the changed block as a hit.

Cause: a local hit is hashed only with `verify=True`, which the control passes.
"""

# Seconds: 5
# Needs: nothing

import os

import tensorkeel as tk
from arena import rot
from scene import (
    IS_CONTROL,
    KIB,
    NAMESPACE,
    exit_with,
    local_cluster,
)


def main():
    with local_cluster(1, "4MiB") as cluster:
        session, sound = cluster.connect(0).cache(NAMESPACE).open("chat"), os.urandom(4 * KIB)
        session.append([b"key"], [sound])
        rot(cluster, 0, sound)
        options = {"verify": True} if IS_CONTROL else {}
        try:
            is_wrong = any(block.data != sound for block in session.resolve(**options))
        except tk.Miss:
            is_wrong = False
    print("the resolve gave other bytes" if is_wrong else "the resolve gave no wrong byte")
    return int(is_wrong)


if __name__ == "__main__":
    exit_with(main)
