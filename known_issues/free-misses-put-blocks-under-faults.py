"""A host that is cut off during a free still gives the blocks that were put for the session, and does not
mark them stale.

docs/promises.md: "What was freed or truncated does not come back ... Only three things may still show it".
journal/bug-free-leaves-fallen-back-blocks.md lists the other faults after which such blocks stay.
The control is a host that is not cut off.
"""

# Seconds: 5

import sys

import tensorkeel as tk

NS, KEYS = "m@1/bf16/tp0", [b"first", b"second"]

with tk.LocalCluster(
    hosts=4, memory="64MiB", metadata_members=1, node_args=["--spare-copies=never"]
) as cluster:
    try:
        here, away, control = (cluster.connect(host).cache(NS) for host in range(3))
        here.open("agent")
        here.put(KEYS, [b"private"] * 2, freed_with=(NS, "agent"))
        if len(away.resolve(KEYS)) != len(KEYS):
            raise tk.Error("the other host did not get the blocks")
        cluster.partition([0, 2, 3], [1])
        for tries_left in range(10, -1, -1):
            try:
                here.free("agent")
                break
            except (tk.Unavailable, tk.Unconfirmed):
                if not tries_left:
                    raise
        blocks, elsewhere = away.resolve(KEYS), len(control.resolve(KEYS))
    except tk.Error as error:
        print(f"could not set the scene: {error}")
        sys.exit(2)
    left = 0 if blocks.stale else len(blocks)
print(f"after the free, the host that is cut off gives {left} blocks, not marked stale; another {elsewhere}")
sys.exit(2 if elsewhere else int(left > 0))
