"""A full drive evicts a session after `pin` has returned, because the holders hear of a pin only in their
next sweep.

docs/disks.md: "A full disk evicts the least recently used session, from its tail. Pinned sessions stay."

An idle session is on disk only. It is pinned, which does not bring it back into memory, and then other
sessions fill the drive. With 600 sessions on it a sweep takes 9 s; from 3,300 on it takes 50 s. The control
waits for a sweep after the pin.
"""

# Seconds: 25

import time

import tensorkeel as tk
from scene import BINARY, NAMESPACE, NoScene, append, disk, exit_with, push_out, readable, until, written

MEMORY_MIB, BLOCKS = 8, 4


def run(pause):
    with tk.LocalCluster(
        hosts=1, memory=f"{MEMORY_MIB}MiB", disk="32MiB", metadata_members=1, binary=BINARY
    ) as cluster:
        cache = cluster.connect(0).cache(NAMESPACE)
        append(cache.open("agent"), "agent", range(BLOCKS))
        for number in range(600):
            append(cache.open(f"small-{number}"), number, [0], 1 << 10)
        push_out(cluster, 0, MEMORY_MIB)
        until("the filler is swept", lambda: disk(cluster, 0)["fragments"] == 601)
        cache.pin("agent")
        time.sleep(pause)
        for number in range(10):
            append(cache.open(f"busy-{number}"), number, range(4))
            written(cluster, 0)
        return BLOCKS - readable(cluster, 0, "agent")


def main():
    if run(pause=12):
        raise NoScene("the control missed blocks")
    missed = run(pause=0)
    print(f"{missed} of {BLOCKS} blocks of a pinned session were evicted (none in the control)")
    return 1 if missed else 0


if __name__ == "__main__":
    exit_with(main)
