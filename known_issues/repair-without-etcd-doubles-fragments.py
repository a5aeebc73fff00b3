"""While etcd is down, the repair of two losses leaves chunks without a fragment, or gives one host two.

docs/disks.md: lost fragments are made again within `repair_after`, plus the time to copy them.

Five of seven hosts hold 3+2. One is paused, a second dies, and the first wakes for a moment and dies too.
The probable cause: each node plans its own stand-ins, in the order in which it has seen the losses. It is a
race, and is tried three times. The control leaves etcd running.
"""

# Seconds: 90
# Needs: nothing

import random
import time

from keyed import store
from scene import IS_CONTROL, MIB, NAMESPACE, exit_with, fragments, local_cluster, require, written

CHUNKS, FLAGS = 40, ["--repair-after=4s", "--cache-stripe=3+2"]


def fragments_after_two_losses():
    with local_cluster(7, disk="128MiB", node_args=FLAGS) as cluster:
        cache = cluster.connect(0).cache(NAMESPACE)
        for number in range(CHUNKS):
            store(cache, f"chat-{number}", 1, MIB)
        written(cluster, 0)
        time.sleep(3)
        before = fragments(cluster, range(7))
        require(sorted(before) == [0] * 2 + [CHUNKS] * 5, f"the hosts have {before} fragments")
        first, second = random.sample([host for host in range(1, 7) if before[host]], 2)
        if not IS_CONTROL:
            cluster.metadata.pause()
        cluster.pause(first)
        time.sleep(3)
        cluster.kill(second)
        time.sleep(2)
        cluster.resume(first)
        time.sleep(0.5)
        cluster.kill(first)
        time.sleep(25)
        return fragments(cluster, set(range(7)) - {first, second})


def main():
    for _ in range(3):
        after = fragments_after_two_losses()
        print(f"the five hosts that are left have {after} fragments of {CHUNKS} chunks")
        if set(after) != {CHUNKS}:
            return 1
    return 0


if __name__ == "__main__":
    exit_with(main)
