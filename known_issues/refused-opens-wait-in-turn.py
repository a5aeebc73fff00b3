"""Engines that open a version together, and are each refused slowly, wait one after another.

docs/policies.md, "Memory": a call waits 4 s at most for memory, and for the release of a view 1 s.

An engine holds a view of a freed session that fills most of a node. Sixteen others then open a version that
does not fit beside it. Each should have its `Full` within 5 s. The control is one of them alone.
"""

# Seconds: 25

import os
import time
from concurrent.futures import ThreadPoolExecutor

import tensorkeel as tk
from scene import MIB, NAMESPACE, NoScene, append, exit_with

RANKS, ALLOWED = 16, 5


def seconds_until_full(client):
    began = time.monotonic()
    try:
        client.weights("m", "1")
    except tk.Full:
        return time.monotonic() - began
    raise NoScene("the version did fit")


def main():
    with tk.LocalCluster(3, "64MiB", metadata_members=1) as cluster, ThreadPoolExecutor(RANKS) as pool:
        cluster.connect(1).publish("m", "1", {"w": os.urandom(32 * MIB)})
        cache, clients = cluster.connect(0).cache(NAMESPACE), [cluster.connect(0) for _ in range(RANKS)]
        session = cache.open("viewed")
        for index in range(48):
            append(session, "viewed", [index])
        with session.resolve():
            cache.free("viewed")
            alone = seconds_until_full(clients[0])
            if alone > ALLOWED:
                raise NoScene(f"one alone waited {alone:.1f} s")
            waits = sorted(pool.map(seconds_until_full, clients))
    print(f"one alone waited {alone:.1f} s, and {RANKS} together", *(f"{it:.1f}" for it in waits))
    return int(waits[-1] > ALLOWED)


if __name__ == "__main__":
    exit_with(main)
