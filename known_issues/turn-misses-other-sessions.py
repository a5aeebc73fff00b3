"""A turn takes blocks "from the session, as far as that has these keys, and then from whatever else has
them" (`Turn.resolve`).

Steps, without any fault: the session `long` has 100 blocks, and `short` has 90 of them. A turn of
`short` asks for all. In the control it has none.

Exits 1 if it finds fewer than 100, 0 if it finds all, and 2 if the control does not.
"""

# Seconds: 5
# Needs: nothing

import time

import tensorkeel as tk
from scene import BINARY, NoScene, exit_with


def found(cluster, own):
    cache, keys = cluster.connect(0).cache(f"model-{own}"), [b"key-%d" % index for index in range(100)]
    cache.open("long").append(keys, keys)
    cache.open("short").append(keys[:own], keys[:own])
    time.sleep(1)
    turn = cache.turn("short")
    counts = turn.prefix_len(keys), len(turn.resolve(keys)), len(list(turn.stream(keys)))
    print(f"with {own} blocks of its own, the turn counts, resolves and streams {counts}")
    return min(counts)


def main():
    with tk.LocalCluster(3, "64MiB", metadata_members=1, binary=BINARY) as cluster:
        if found(cluster, 0) < 100:
            raise NoScene("the control missed too")
        return int(found(cluster, 90) < 100)


if __name__ == "__main__":
    exit_with(main)
