"""The open of a turn that fell back lands after the session's free, and leaves an empty session.

Cause: an open cannot be taken back, and creates its session. In the control the free comes after it has
landed.
"""

# Seconds: 5
# Needs: nothing

import time
from concurrent.futures import ThreadPoolExecutor

from keyed import store
from scene import (
    IS_CONTROL,
    KIB,
    NAMESPACE,
    exit_with,
    local_cluster,
    require,
    within,
)


def main():
    with local_cluster(5, "16MiB") as cluster:
        here, there = (cluster.connect(host).cache(NAMESPACE) for host in (0, 1))
        names = [name for name in map("chat-{}".format, range(20)) if cluster.owner_of(NAMESPACE, name) != 0]
        for name in names:
            store(there, name, 1, KIB)
        cluster.isolate(0)
        with ThreadPoolExecutor(len(names)) as pool:
            turns = list(pool.map(here.turn, names))
            require(all(turn.fell_back for turn in turns), "a turn did not fall back")
            if IS_CONTROL:
                cluster.heal()
                time.sleep(8)
            list(pool.map(there.free, names))
        cluster.heal()
        within(there.sessions, 10)
        left = len(there.sessions())
    print(f"{left} of {len(names)} freed sessions exist again")
    return int(left > 0)


if __name__ == "__main__":
    exit_with(main)
