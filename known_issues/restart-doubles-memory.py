"""A host needs its node's `memory` once, also across a restart of that node.

docs/sizing.md gives a host `memory` and 50 MB, and deploy/kubernetes/tensorkeel.yaml limits a node of 300GB
to 336G.

Steps: a node with an arena of 256 MiB is restarted while this process is connected to it. After five seconds
the resident pages of all arenas on the host are added up. The engine (a) has made a call since the restart,
which is the control, (b) has been idle and holds nothing, or (c) has made a call and still holds a view of
one byte.

Exits 1 if (b) or (c) leaves more than one and a half arenas resident, 0 if neither does, and 2 if the control
does.
"""

# Seconds: 20

import gc
import os
import sys
import time

import tensorkeel as tk
from scene import MIB

MEMORY = 256 * MIB


def resident_mib(pids):
    """The resident size of every arena that one of these processes maps, each counted once."""
    sizes, inode = {}, None
    for pid in pids:
        with open(f"/proc/{pid}/smaps") as smaps:
            for line in smaps:
                words = line.split()
                if not words[0].endswith(":"):
                    inode = words[4] if "tensorkeel-arena" in line else None
                elif words[0] == "Rss:" and inode:
                    sizes[inode] = max(sizes.get(inode, 0), int(words[1]) >> 10)
    return sum(sizes.values())


def after_restart(makes_a_call, keeps_a_view):
    with tk.LocalCluster(hosts=1, memory=MEMORY, metadata_members=1) as cluster:
        client = cluster.connect(0)
        client.cache("m").put([b"key"], [b"x"])
        view = client.cache("m").resolve([b"key"])[0].data if keeps_a_view else None
        cluster.restart(0)
        if makes_a_call:
            client.status()
        time.sleep(5)
        size = resident_mib([os.getpid(), cluster.pid(0)])
        del view, client
    gc.collect()
    time.sleep(0.5)
    return size


bound = 1.5 * MEMORY / MIB
control = after_restart(True, False)
print(f"control: {control} MiB")
if control > bound:
    sys.exit(2)
idle, with_view = after_restart(False, False), after_restart(True, True)
print(
    f"with memory=256MiB the host holds {idle} MiB for an idle engine, and {with_view} MiB for one with a "
    f"view of one byte"
)
sys.exit(1 if max(idle, with_view) > bound else 0)
