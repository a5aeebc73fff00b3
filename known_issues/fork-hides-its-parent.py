"""A fork on another host hides the rest of its parent from a search by keys, for good.

docs/semantics.md: "`resolve(keys)` gives the longest prefix that can be had", and "A session's blocks are
found at the positions that they have in it". None of the exceptions applies: no home is down, no shard moves,
nothing is freed or put.

1. A session on host 0 has 4 blocks. Hosts 1 and 2 each fork it.
2. The fork on host 1 appends keys 4 and 5. The parent appends keys 4 to 11.
3. Seven seconds later host 2 asks for the 12 keys.
The control leaves out the append to the fork.
"""

# Seconds: 20

import sys
import time

import tensorkeel as tk

KEYS = [b"key-%d" % i for i in range(12)]


def found(fork_appends):
    with tk.LocalCluster(
        hosts=3, memory="16MiB", metadata_members=1, node_args=["--spare-copies=never"]
    ) as cluster:
        home, other, searcher = (cluster.connect(host).cache("m") for host in range(3))
        parent = home.open("parent")
        parent.append(KEYS[:4], KEYS[:4])
        fork = other.fork("parent", "fork")
        searcher.fork("parent", "another-fork")
        if fork_appends:
            fork.append(KEYS[4:6], KEYS[4:6])
        parent.append(KEYS[4:], KEYS[4:])
        time.sleep(7)
        return len(searcher.resolve(KEYS))


if found(fork_appends=False) != len(KEYS):
    print("could not set the scene: the control failed")
    sys.exit(2)
count = found(fork_appends=True)
print(f"host 2 finds {count} of the parent's {len(KEYS)} blocks, and all of them in the control")
sys.exit(0 if count == len(KEYS) else 1)
