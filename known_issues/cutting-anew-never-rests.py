"""When the drives fill up while chunks are cut anew, the holders repeat a round of repair every second, for
ever.

Each reads a chunk, cuts it, and gives a fragment that is there already. That counts as an arrival, so the
stripe is due at once, without the growing pause. The log says "has moved fragments, or made lost ones
again" each time, though nothing changes.

Four hosts' drives are 68% full, and one is stopped and forgotten. In the control they are 34% full.
"""

# Seconds: 55

import time

import tensorkeel as tk
from scene import BINARY, NAMESPACE, NoScene, append, exit_with, forget, fragments, terminate, written


def idle_rounds(sessions):
    options = {"disk": "32MiB", "metadata_members": 1, "node_args": ["--repair-after=3s"]}
    with tk.LocalCluster(4, "32MiB", binary=BINARY, **options) as cluster:
        for at in range(sessions):
            append(cluster.connect(at % 4).cache(NAMESPACE).open(f"s{at:02}"), f"s{at:02}", range(2))
            written(cluster, at % 4)
        terminate(cluster, 0)
        forget(cluster, 0)

        def rounds():
            return {
                it
                for host in (1, 2, 3)
                for it in cluster.log(host).splitlines()
                if "has moved fragments" in it
            }

        time.sleep(13)
        before, held = rounds(), fragments(cluster, [1, 2, 3])
        time.sleep(8)
        count = len(rounds() - before)
        print(
            f"{sessions} sessions: {count} rounds in 8 s, fragments {held} -> {fragments(cluster, [1, 2, 3])}"
        )
        return count


def main():
    if idle_rounds(16):
        raise NoScene("the control does not rest either")
    return int(idle_rounds(32) >= 5)


if __name__ == "__main__":
    exit_with(main)
