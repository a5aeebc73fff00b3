"""The open that a fallen-back turn has left behind lands after the session's free. The blocks that the turn
has put are then the new, empty session's: they stay, and are not marked stale.

docs/semantics.md: "After a free is acknowledged, no `resolve` that begins later gives them, unless it is
marked `stale`." The control is a turn on the host that has a copy of the session.
"""

# Seconds: 15

import sys
import time

import tensorkeel as tk

NS, OWNER, HOME, OTHER = "m@1/bf16/tp0", 0, 1, 2


def confirmed_after_the_free(host):
    with tk.LocalCluster(
        hosts=5, memory="64MiB", metadata_members=1, node_args=["--spare-copies=never"]
    ) as cluster:
        caches = [cluster.connect(each).cache(NS) for each in range(5)]
        name = next(name for name in map(str, range(999)) if cluster.owner_of(NS, name) == OWNER)
        caches[HOME].open(name).append([b"first"], [b"bytes"])
        cluster.metadata.pause()
        cluster.partition([OWNER], [1, 2, 3, 4])
        turn = caches[host].turn(name)
        # A key whose shard is down too stays unsaved.
        keys = ([f"key-{number}".encode()] for number in range(20))
        key = next((key for key in keys if turn.append(key, [b"private"], at=0)), None)
        if key is None or not turn.fell_back:
            raise tk.Error("the turn put nothing")
        cluster.partition([host], [each for each in range(5) if each != host])
        caches[OWNER].free(name)
        cluster.heal()
        time.sleep(3)
        blocks = caches[4].resolve(key)
        return 0 if blocks.stale else len(blocks)


try:
    left, control = map(confirmed_after_the_free, (OTHER, HOME))
except tk.Error as error:
    print(f"could not set the scene: {error}")
    sys.exit(2)
print(f"after the free, {left} blocks are found and not marked stale; in the control {control}")
sys.exit(2 if control else int(left > 0))
