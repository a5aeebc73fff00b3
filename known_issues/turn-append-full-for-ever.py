"""`Full` passes once views are dropped (docs/python.md), and "a turn that is alone gets in whatever its size"
(docs/overload.md).

Steps: a prompt of 36 MiB is put on a node of 64 MiB. A turn finds it by its keys, and releases its view. It
then appends one byte, up to five times. Nothing else uses the node. The control has a prompt of 24 MiB.

Exits 1 if every attempt ends in `Full`, 0 if one succeeds, and 2 if the control fails.
"""

# Seconds: 5

import os
import sys

import tensorkeel as tk


def appends(mebibytes):
    with tk.LocalCluster(hosts=1, memory="64MiB", metadata_members=1) as cluster:
        cache = cluster.connect(0).cache("m")
        keys = [b"key-%d" % n for n in range(mebibytes)]
        cache.put(keys, [os.urandom(1 << 20) for _ in keys])
        turn = cache.turn("s")
        with turn.resolve(keys) as blocks:
            found = len(blocks)
        assert found == len(keys)
        for _ in range(5):
            try:
                turn.append([b"next"], [b"x"], at=found)
                return "acknowledged"
            except tk.Full as error:
                outcome = repr(error)
        return outcome


if appends(24) != "acknowledged":
    print("the control failed")
    sys.exit(2)
outcome = appends(36)
print(f"with no view held, the append of one byte was: {outcome}")
sys.exit(0 if outcome == "acknowledged" else 1)
