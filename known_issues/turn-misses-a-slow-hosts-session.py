"""A turn that has over four fifths of its keys misses the rest, if the host that has them answers 50 ms late.

Cause: nearly every turn ends with keys that nobody has, so such a turn waits only 15 ms for other hosts
(journal/bugs/turn-misses-other-sessions.md).

In the control the turn has half of its keys, and waits 100 ms.
"""

# Seconds: 5
# Needs: nothing

import threading
import time

from keyed import blocks, keys
from scene import IS_CONTROL, KIB, NAMESPACE, exit_with, local_cluster


def main():
    with local_cluster(3) as cluster:
        there, here = (cluster.connect(host).cache(NAMESPACE) for host in (0, 1))
        prompt = keys("prompt", 100)
        own = prompt[: 50 if IS_CONTROL else 90]
        there.open("long").append(prompt, blocks(prompt, KIB))
        here.open("short").append(own, blocks(own, KIB))
        time.sleep(1)
        found = []
        for name in map(str, range(8)):
            here.fork("short", name)
            turn = here.turn(name)
            cluster.pause(0)
            resume = threading.Timer(0.05, cluster.resume, [0])
            resume.start()
            found.append(turn.prefix_len(prompt))
            resume.join()
    print(f"of 100 blocks the turns count {found}")
    return int(max(found) < 100)


if __name__ == "__main__":
    exit_with(main)
