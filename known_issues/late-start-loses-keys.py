"""After a stop of the whole cluster, keys on disk are never found alone again if two hosts start a little
late.

docs/disks.md: after a stop of the whole cluster "sessions and keys are found afterwards". docs/semantics.md:
"Nodes may start in any order", and a key that is asked for alone is missed only "until the key has been read
from disk". docs/runbook.md only asks to wait until every node is ready.

Conversations are put, and the cluster is stopped with SIGTERM. Three of five hosts start at once, and two 20
s later. For a minute after all are ready, the last key of each conversation is asked for alone. In the
control all start together.
"""

# Seconds: 90

import threading
import time

import tensorkeel as tk
from scene import BINARY, NAMESPACE, NoScene, block, exit_with, until

CONVERSATIONS, BLOCKS = 40, 4


def run(delay):
    with tk.LocalCluster(
        hosts=5, memory="32MiB", disk="128MiB", metadata_members=1, binary=BINARY
    ) as cluster:
        keys = [[f"{number}/{index}".encode() for index in range(BLOCKS)] for number in range(CONVERSATIONS)]
        for number, its in enumerate(keys):
            cluster.connect(number % 5).cache(NAMESPACE).put(
                its, [block(number, i, 1 << 14) for i in range(BLOCKS)]
            )

        def missed_alone():
            cache = cluster.connect(0).cache(NAMESPACE)
            return sum(1 - cache.prefix_len(its[-1:]) for its in keys)

        until("every key is found alone", lambda: missed_alone() == 0)
        cluster.stop()
        cluster.metadata.restart()
        for hosts, pause in ([0, 1, 2], delay), ([3, 4], 0):
            starts = [threading.Thread(target=cluster.restart, args=[host]) for host in hosts]
            [each.start() for each in starts]
            [each.join() for each in starts]
            time.sleep(pause)
        cluster.wait_ready()
        end = time.monotonic() + 60
        while (missed := missed_alone()) and time.monotonic() < end:
            time.sleep(1)
        whole = sum(cluster.connect(0).cache(NAMESPACE).prefix_len(its) == BLOCKS for its in keys)
        print(
            f"  two hosts {delay} s late: {whole} conversations are found from their start, {missed} last "
            f"keys are missed alone"
        )
        if whole != CONVERSATIONS:
            raise NoScene("conversations were lost")
        return missed


def main():
    if run(0):
        raise NoScene("the control missed keys")
    missed = run(20)
    print(
        f"{missed} of {CONVERSATIONS} keys are still missed alone 60 s after every node was ready (none in "
        f"the control)"
    )
    return 1 if missed else 0


if __name__ == "__main__":
    exit_with(main)
