"""Ranks that repeat an append which has landed get `Full`, if its blocks take over half of the memory.

docs/semantics.md of 0.1.0: "The repeat of an append whose blocks are all in memory is not refused for lack of
room." And `Unconfirmed` says to repeat the call, while `Full` says that nothing was written.

Cause: several ranks need room for a second copy before their parts can be compared. The control has one rank.
"""

# Seconds: 10
# Needs: nothing

from concurrent.futures import ThreadPoolExecutor

import tensorkeel as tk
from keyed import keys
from scene import IS_CONTROL, MIB, NAMESPACE, block, exit_with, local_cluster

RANKS, BLOCKS = 1 if IS_CONTROL else 2, 12


def main():
    with local_cluster(1, "16MiB") as cluster, ThreadPoolExecutor(RANKS) as pool:

        def opened(rank):
            return cluster.connect(0).cache(NAMESPACE, rank=rank, ranks=RANKS, engine="engine").open("agent")

        def append(rank):
            parts = [block(rank, index, MIB // RANKS) for index in range(BLOCKS)]
            sessions[rank].append(keys("agent", BLOCKS), parts, at=0)

        sessions = list(pool.map(opened, range(RANKS)))
        list(pool.map(append, range(RANKS)))
        try:
            list(pool.map(append, range(RANKS)))
        except tk.Full as error:
            print(f"the repeat got {error!r}")
            return 1
    print("the repeat succeeded")
    return 0


if __name__ == "__main__":
    exit_with(main)
