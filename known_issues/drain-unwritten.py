"""A drain returns while chunks still wait in the node's write queue, so they never reach any drive.

docs/semantics.md: "Once `tensorkeel drain` has returned, stopping that node costs no miss."

The directory lists each chunk with a stripe from its commit on, so the new home takes it for being on disk
and evicts it as something that can be had again, although the other hosts have room and all drives are nearly
empty.

Host 0 appends and puts a few blocks. It is drained and then killed. The new homes' memory is filled once, and
everything is read. In the control the node has written its queue before the drain.
"""

# Seconds: 10

import tensorkeel as tk
from scene import (
    BINARY,
    NAMESPACE,
    NoScene,
    append,
    block,
    disk,
    drain,
    exit_with,
    push_out,
    readable,
    written,
)

MEMORY_MIB, SMALL = 16, 8 << 10


def run(waits):
    options = {"memory": f"{MEMORY_MIB}MiB", "disk": "256MiB", "metadata_members": 1, "binary": BINARY}
    with tk.LocalCluster(hosts=5, **options) as cluster:
        cache, names = cluster.connect(0).cache(NAMESPACE), [f"agent-{number}" for number in range(4)]
        keys = [f"put/{index}".encode() for index in range(4)]
        for name in names:
            append(cache.open(name), name, range(4), SMALL)
        cache.put(keys, [block("put", index, SMALL) for index in range(4)])
        if waits:
            written(cluster, 0)
        if not drain(cluster, 0, 1):
            raise NoScene("the drain failed")
        print(f"  it still has {disk(cluster, 0)['queued_bytes']} bytes to write")
        cluster.kill(0)
        for host in range(1, 5):
            push_out(cluster, host, MEMORY_MIB)
        found = sum(readable(cluster, 1, name) for name in names)
        return 20 - found - cluster.connect(1).cache(NAMESPACE).prefix_len(keys)


def main():
    if run(waits=True):
        raise NoScene("the control missed blocks")
    missed = run(waits=False)
    print(f"{missed} of 20 blocks were missed after the drain (none if the queue was written first)")
    return 1 if missed else 0


if __name__ == "__main__":
    exit_with(main)
