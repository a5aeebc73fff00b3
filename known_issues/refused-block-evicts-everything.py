"""An append that is refused first evicts every session of the node.

docs/semantics.md: after `Full`, "Nothing was written". docs/policies.md: "A full node evicts a chunk at a
time, and only as much as it needs", and a call "that cannot be met even by evicting gets `Full`".

1. A node of 128 MiB is filled to three quarters with sessions. Engines hold views of a few small ones among
   them.
2. One block of 16 MiB is appended. No gap between the views is that large, so it is refused.
3. Every session must still be whole.
The control holds no views.
"""

# Seconds: 5

import os
import sys

import tensorkeel as tk

SESSIONS = 15


def trial(hold):
    with tk.LocalCluster(hosts=1, memory="128MiB", metadata_members=1) as cluster:
        cache, views = cluster.connect(0).cache("m"), []
        for it in range(SESSIONS):
            cache.open(f"large-{it}").append(
                [b"%d-%d" % (it, i) for i in range(8)], [os.urandom(1 << 20) for _ in range(8)]
            )
            small = cache.open(f"small-{it}")
            small.append([b"small-%d" % it], [os.urandom(128 << 10)])
            views += [small.resolve()] if hold else []
        for it in range(0, SESSIONS, 4):
            cache.free(f"large-{it}")
        try:
            cache.open("new").append([b"new"], [os.urandom(16 << 20)])
            outcome = "stored"
        except tk.Full:
            outcome = "refused"
        kept, missed = [it for it in range(SESSIONS) if it % 4], 0
        for it in kept:
            with cache.read(f"large-{it}") as found:
                missed += found.missed
        print(
            f"with {len(views)} views of 128 KiB: the block was {outcome}, and {missed} of {8 * len(kept)} "
            f"MiB of sessions are missed"
        )
        return outcome == "refused" and missed > 0


if trial(hold=False):
    print("could not set the scene: the control failed")
    sys.exit(2)
sys.exit(1 if trial(hold=True) else 0)
