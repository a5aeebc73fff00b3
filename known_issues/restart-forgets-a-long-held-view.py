"""A rank gets another version than one holds from before their node's restart, if it asks over 15 s later.

Rank 0 has found the prompt by its key, and keeps its view. The node is killed and started again, and the
block is stored anew. Rank 1 misses for 15 s, and is then given the new bytes. A rank that first connects
after the restart is given them at once.

Promise: docs/ranks.md, "One version for all ranks": none other while the first is in any rank's view.

Cause: views outlast the node, but nothing tells its next life of them. `Client::unless_in_doubt` covers only
the time by which ranks may lag (journal/bugs/restart-mixes-a-held-version.md).

In the control the node does not restart.
"""

# Seconds: 25
# Needs: nothing

import time

from scene import IS_CONTROL, NAMESPACE, exit_with, local_cluster, require


def main():
    with local_cluster(3, "16MiB") as cluster:
        ranks = [
            cluster.connect(0).cache(NAMESPACE, rank=it, ranks=2, engine="e", any_ranks=True) for it in (0, 1)
        ]
        cluster.connect(0).cache(NAMESPACE).open("earlier").append([b"key"], [b"aa"])
        first = ranks[0].turn("chat").resolve([b"key"])
        require(len(first) == 1, "rank 0 has missed the prompt")
        if not IS_CONTROL:
            cluster.kill(0)
            cluster.restart(0)
            cluster.wait_ready()
        cluster.connect(1).cache(NAMESPACE).open("chat").append([b"key"], [b"bb"])
        time.sleep(16)
        second = ranks[1].turn("chat").resolve([b"key"])
        parts = [bytes(block.data) for view in (first, second) for block in view]
    print(f"the ranks hold the parts {parts}")
    return int(len(set(parts)) > 1)


if __name__ == "__main__":
    exit_with(main)
