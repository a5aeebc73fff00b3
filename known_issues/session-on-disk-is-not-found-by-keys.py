"""A session whose blocks are only on disk is not found by its keys, although its home is up.

docs/semantics.md: "A session's blocks are found at the positions that they have in it", with exceptions that
do not include this one. docs/disks.md: after a stop of the whole cluster "sessions and keys are found
afterwards".

1. Host 0 appends a session, and puts other blocks. Both reach the drives, and further sessions push them out
   of memory.
2. Host 1 asks for each by its keys, and then reads the session by its name.
The blocks that were put are the control.
"""

# Seconds: 10

import os
import sys
import time

import tensorkeel as tk


def keys(name):
    return [f"{name}-{i}".encode() for i in range(16)]


def noise():
    return [os.urandom(128 << 10) for _ in range(16)]


with tk.LocalCluster(hosts=3, memory="16MiB", disk="256MiB", metadata_members=1) as cluster:
    home, other = (cluster.connect(host).cache("m") for host in (0, 1))
    home.open("session").append(keys("session"), noise())
    home.put(keys("put"), noise())
    for it in range(20):
        home.open(str(it)).append(keys(it), noise())
        time.sleep(0.1)
    time.sleep(7)
    put, by_keys, by_name = (
        len(other.resolve(keys("put"))),
        len(other.resolve(keys("session"))),
        len(other.read("session")),
    )
print(f"of 16 blocks: {put} that were put, {by_keys} of the session by keys, and {by_name} of it by name")
sys.exit(2 if (put, by_name) != (16, 16) else 1 if by_keys != 16 else 0)
