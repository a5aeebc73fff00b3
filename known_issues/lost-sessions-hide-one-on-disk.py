"""Three sessions that the drives have evicted hide one that is only on disk from a search by keys.

docs/semantics.md: "`resolve(keys)` gives the longest prefix that can be had".

Three sessions have the keys of one prompt, each with bytes of its own. A search reads their keys from
disk, and then the drive evicts them. A longer session with that prompt is written and leaves memory,
and a search reads its keys too. With `control` only two are lost.
"""

# Seconds: 10

import sys

import tensorkeel as tk
from scene import BINARY, NAMESPACE, NoScene, append, block, exit_with, push_out, written

PROMPT = [f"prompt/{index}".encode() for index in range(4)]
LOST = [f"lost-{number}" for number in range(2 if "control" in sys.argv else 3)]


def main():
    with tk.LocalCluster(hosts=1, memory="12MiB", disk="32MiB", metadata_members=1, binary=BINARY) as cluster:
        cache = cluster.connect(0).cache(NAMESPACE)

        def write(name, keys):
            cache.open(name).append(keys, [block(name, index, 4096) for index in range(len(keys))])

        def readable(name):
            with cache.read(name) as blocks:
                return len(blocks)

        for name in LOST:
            write(name, PROMPT)
        written(cluster, 0)
        push_out(cluster, 0, 12)
        if cache.prefix_len(PROMPT) != len(PROMPT):
            raise NoScene("the prompt is not found on disk")
        for number in range(64):
            append(cache.open(f"newer-{number}"), f"newer-{number}", [0])
            written(cluster, 0)
        if any(readable(name) for name in LOST):
            raise NoScene("the drive has kept the old sessions")
        write("live", [*PROMPT, b"more"])
        written(cluster, 0)
        push_out(cluster, 0, 12)
        if cache.prefix_len([*PROMPT, b"more"]) != len(PROMPT) + 1:
            raise NoScene("the new session is not found on disk")

        with cache.resolve(PROMPT) as blocks:
            found = len(blocks)
        if readable("live") != len(PROMPT) + 1:
            raise NoScene("the drive has not kept the new session")
    print(f"a search found {found} of the {len(PROMPT)} blocks that a read by name gives")
    return int(found < len(PROMPT))


if __name__ == "__main__":
    exit_with(main)
