"""Blocks that are only on a slow drive are missed, although it works and the caller would wait.

docs/semantics.md: the bytes "are missed when every node that had them has died, is silent for half a second
[...], or has evicted them."

One host writes four chunks to a drive of 1 MB/s, and evicts it from memory. It is read with a timeout of 30 s
and no fetch limit. A pull that is not on course to end within about 10 s is given up
(`EARNED_TICKS` in crates/protocol/src/disk/reads.rs). The control has a faster drive.
"""

# Seconds: 60
# Needs: nothing

import tensorkeel as tk
from scene import BINARY, NAMESPACE, NoScene, append, exit_with, push_out, readable, written

MEMORY_MIB, BLOCKS = 32, 16


def run(rate):
    options = {"memory": f"{MEMORY_MIB}MiB", "disk": "256MiB", "disk_rate": rate, "metadata_members": 1}
    with tk.LocalCluster(hosts=1, binary=BINARY, **options) as cluster:
        session = cluster.connect(0).cache(NAMESPACE).open("agent")
        for first in range(0, BLOCKS, 4):
            append(session, "agent", range(first, first + 4))
            written(cluster, 0)
        push_out(cluster, 0, MEMORY_MIB)
        return BLOCKS - readable(cluster, 0, "agent")


def main():
    if run("20MB"):
        raise NoScene("the control missed blocks")
    missed = run("1MB")
    print(f"{missed} of {BLOCKS} blocks on a slow drive were missed (none in the control)")
    return 1 if missed else 0


if __name__ == "__main__":
    exit_with(main)
