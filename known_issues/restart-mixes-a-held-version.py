"""The ranks of one turn get two versions of a block if their node restarts between their calls.

Both ranks make the same calls, and rank 0 keeps its view. It has found the prompt by its key. The node is
killed and started again, and the request's retry on another host stores the prompt in the session. Rank 1
begins the same turn within seconds, and is given that host's bytes.

Promise: docs/ranks.md, "The ranks of one turn get one version of each block or a miss", and a restart
"may cost time, but never a right answer".

Cause: `Contexts` and `Bindings` in ranks/ are only in the node's memory. Views outlast the node, but nothing
tells its next life of them, and it does not hold back during its first `MAX_LAG`.

In the control the node does not restart.
"""

# Seconds: 10
# Needs: nothing

import time

from scene import IS_CONTROL, NAMESPACE, exit_with, local_cluster, require


def main():
    with local_cluster(3, "16MiB") as cluster:
        ranks = [
            cluster.connect(0).cache(NAMESPACE, rank=it, ranks=2, engine="e", any_ranks=True) for it in (0, 1)
        ]
        cluster.connect(0).cache(NAMESPACE).open("earlier").append([b"key"], [b"aa"])
        began = time.monotonic()
        first = ranks[0].turn("chat").resolve([b"key"])
        require(len(first) == 1, "rank 0 has missed the prompt")
        if not IS_CONTROL:
            cluster.kill(0)
            cluster.restart(0)
            cluster.wait_ready()
        cluster.connect(1).cache(NAMESPACE).open("chat").append([b"key"], [b"bb"])
        second = ranks[1].turn("chat").resolve([b"key"])
        lag = time.monotonic() - began
        require(lag < 15, "rank 1 is too late")
        parts = [bytes(block.data) for view in (first, second) for block in view]
    print(f"{lag:.1f} s apart, the ranks hold the parts {parts}")
    return int(len(set(parts)) > 1)


if __name__ == "__main__":
    exit_with(main)
