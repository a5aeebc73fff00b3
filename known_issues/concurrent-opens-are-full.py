"""Engines that open the same version at the same moment must share one copy, and so need room for only one.

docs/weights.md: "The node takes memory for all of it at once, and evicts cache if it must. Engines and
versions share identical shards."

1. A node has 256 MiB, filled with idle sessions, as a serving host's memory is. The other hosts have room.
2. Four engines (the ranks of one server) open a version of 160 MiB at once. All four should get it.
The control is the same, one engine after the other.
"""

# Seconds: 10

import os
import sys
from concurrent.futures import ThreadPoolExecutor

import tensorkeel as tk
from scene import MIB

FILES = {f"{index:02}.bin": os.urandom(16 * MIB) for index in range(10)}
RANKS = 4


def run(threads):
    with tk.LocalCluster(3, "256MiB", metadata_members=1) as cluster:
        cluster.connect(1).publish("m", "1", FILES)
        cache = cluster.connect(0).cache("ns")
        for number in range(28):
            cache.open(f"s{number}").append(
                [os.urandom(16) for _ in range(8)], [os.urandom(MIB) for _ in range(8)]
            )
        clients = [cluster.connect(0) for _ in range(RANKS)]

        def load(client):
            try:
                return client.weights("m", "1")
            except tk.Error as error:
                return error

        with ThreadPoolExecutor(threads) as pool:
            outcomes = list(pool.map(load, clients))
        return [f"{type(it).__name__}: {it}" for it in outcomes if isinstance(it, tk.Error)]


failures = run(threads=1)
print(f"control, one after the other: {len(failures)} of {RANKS} engines failed", *failures[:1])
if failures:
    sys.exit(2)
failures = run(threads=RANKS)
print(f"at once: {len(failures)} of {RANKS} engines failed", *failures[:1])
sys.exit(1 if failures else 0)
