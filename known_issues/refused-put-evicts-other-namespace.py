"""A namespace "at its quota [...] evicts its own blocks, and gets `Full` if it cannot" (docs/policies.md).

Steps: namespace a has 14 sessions of 4 MiB on a node of 64 MiB. Namespace b has a quota of 1 MiB, and puts
60 MiB, which is refused.
The control puts 2 MiB, which is refused too.

Exits 1 if the refused put has cost namespace a any session, 0 if it has not, and 2 if the control has.
"""

# Seconds: 5

import os
import sys
import time

import tensorkeel as tk
from scene import MIB

with tk.LocalCluster(hosts=1, memory="64MiB", metadata_members=1) as cluster:
    client = cluster.connect(0)
    a, b = client.cache("a"), client.cache("b")
    b.set_quota(MIB)
    time.sleep(0.5)
    for n in range(14):
        a.open(f"s-{n}").append([b"key-%d" % n], [os.urandom(4 * MIB)])

    def left_after(blocks):
        try:
            b.put([b"key-%d" % n for n in range(blocks)], [bytes(MIB)] * blocks)
        except tk.Full:
            return sum(len(a.read(f"s-{n}")) for n in range(14))
        print("could not set the scene: the put was not refused")
        sys.exit(2)

    control, test = left_after(2), left_after(60)

print(
    f"of 14 sessions of the other namespace, {test} are left after the refused put; {control} in the control"
)
sys.exit(2 if control < 14 else 1 if test < 14 else 0)
