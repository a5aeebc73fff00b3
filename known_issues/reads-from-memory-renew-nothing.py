"""Full drives evict the session that is read most, because memory serves its reads. A restart then loses it.

docs/disks.md: "A full disk evicts the least recently used session", and after a stop of the whole cluster
"sessions and keys are found".

A prompt is read on host 0 after every new session on the other hosts, until the drives have turned over.
The cluster is then stopped and started. The prompt is missed, while sessions that nobody has touched for
long are whole. The control opens the prompt too.
"""

# Seconds: 50

import time

import tensorkeel as tk
from scene import BINARY, NAMESPACE, NoScene, append, exit_with, readable, written

TURNS = 42


def is_lost(opens):
    with tk.LocalCluster(4, "16MiB", disk="24MiB", lease=1, metadata_members=1, binary=BINARY) as cluster:
        caches = [cluster.connect(host).cache(NAMESPACE) for host in range(4)]
        append(caches[0].open("prompt"), "prompt", range(2))
        written(cluster, 0)
        for turn in range(TURNS):
            append(caches[1 + turn % 3].open(f"s{turn}"), f"s{turn}", range(2))
            written(cluster, 1 + turn % 3)
            if opens:
                caches[0].open("prompt")
            if readable(cluster, 0, "prompt") < 2:
                raise NoScene("the prompt has left memory")
            time.sleep(0.1)
        cluster.stop()
        cluster.start()
        found = readable(cluster, 1, "prompt")
        idle = sum(readable(cluster, 1, f"s{turn}") == 2 for turn in range(TURNS))
        print(
            f"opens: {opens}. {found} of the prompt's 2 blocks are left, and {idle} of {TURNS} idler sessions"
        )
        return found < 2 and idle > 0


def main():
    if is_lost(opens=True):
        raise NoScene("the control lost it too")
    return int(is_lost(opens=False))


if __name__ == "__main__":
    exit_with(main)
