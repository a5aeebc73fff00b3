"""The ranks of one turn get two versions of a block, if one began the next turn before the other began this.

Two requests of one session overlap, and rank 0 is a little ahead: it begins both before rank 1 begins the
first. Rank 0 finds the first prompt by key, copies the block and releases it. The ranks append another key
in the second turn. The block's session is freed, and the key is stored anew. Both then resolve the first
turn, within a second. Rank 0 misses, and rank 1 gets the new bytes. With `--again` rank 1 misses once
before that.

Promise: docs/ranks.md, "The ranks of one turn get one version of each block or a miss, however often each
resolves, and whoever stores in the session meanwhile."

Cause: `Rounds::begin_open` in crates/node/src/ranks/rounds.rs begins a round only when all ranks have opened
equally often, so both turns share one. `Rounds::note_append` clears every round that has the appender's
handle, with what it gave to other handles.

In the control the ranks begin the same turns in step.
"""

# Seconds: 5
# Needs: nothing

import sys
from concurrent.futures import ThreadPoolExecutor

from scene import IS_CONTROL, NAMESPACE, exit_with, local_cluster, require


def copied(view):
    with view:
        return [bytes(block.data) for block in view]


def main():
    with local_cluster(1, "16MiB") as cluster, ThreadPoolExecutor(2) as pool:
        other = cluster.connect(0).cache(NAMESPACE)
        ranks = [
            cluster.connect(0).cache(NAMESPACE, rank=it, ranks=2, engine="e", any_ranks=True) for it in (0, 1)
        ]
        other.open("old").append([b"key"], [b"aa"])
        turns = [[], []]
        for rank in (0, 1, 0, 1) if IS_CONTROL else (0, 0, 1, 1):
            turns[rank].append(ranks[rank].turn("chat"))
        first = copied(turns[0][0].resolve([b"key"]))
        require(first, "rank 0 has missed the prompt")
        list(pool.map(lambda it: it[1].append([b"other"], [b"c"], at=0), turns))
        other.free("old")
        other.open("new").append([b"key"], [b"bb"])
        order = (1, 0, 1) if "--again" in sys.argv else (0, 1)
        second = [copied(turns[rank][0].resolve([b"key"])) for rank in order][-1]
    print(f"in one turn rank 0 has copied {first}, and rank 1 {second}")
    return int(len({*first, *second}) > 1)


if __name__ == "__main__":
    exit_with(main)
