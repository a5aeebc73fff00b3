"""Ranks that each fork a session and then begin a turn of it get different handles, so their append fails.

Every rank makes the same calls in the same order: `fork(parent, child)`, `turn(child)`, `append`. Neither of
the first two waits for other ranks. If one rank makes both before another has made the first, the late rank's
fork and turn are committed anew, and supersede the first rank's handle. Nobody else has touched the session.
Ranks that were waiting in their append get `Moved`, and the others then wait for them until their timeout.
The script shows it once with the ranks one after the other, and then among free-running threads.

Likely cause: `Opens::join` in crates/node/src/ranks/opens.rs keeps only the latest opening of a session, and
drops the tally if a call is of another kind (`Open::is`). A late fork meets the first rank's open, and its
open then meets its own fork.

--control has the ranks wait for each other between the fork and the turn.
"""

# Seconds: 5
# Needs: nothing

import threading
from concurrent.futures import ThreadPoolExecutor

import tensorkeel as tk
from scene import IS_CONTROL, NAMESPACE, exit_with

RANKS, ROUNDS = 4, 200


def append(turn):
    try:
        turn.append([b"next"], [b"part"], at=1, timeout=10)
    except (tk.Moved, tk.Unavailable) as error:
        return type(error).__name__


def main():
    with tk.LocalCluster(3, "64MiB", metadata_members=1) as cluster, ThreadPoolExecutor(RANKS) as threads:
        ranks = [cluster.connect(0).cache(NAMESPACE, rank=it, ranks=RANKS, engine="e") for it in range(RANKS)]
        list(threads.map(lambda rank: rank.open("prompt").append([b"first"], [b"part"]), ranks))
        together = threading.Barrier(RANKS)

        def begin(rank, child):
            rank.fork("prompt", child)
            if IS_CONTROL:
                together.wait(60)
            return rank.turn(child)

        turns = list((threads.map if IS_CONTROL else map)(lambda rank: begin(rank, "child"), ranks))
        in_turn = list(threads.map(append, turns))
        for round in range(1, ROUNDS + 1):
            if any(
                free := list(
                    threads.map(lambda rank, round=round: append(begin(rank, f"child-{round}")), ranks)
                )
            ):
                break
        print(f"errors of ranks one after the other: {in_turn}; of free threads in round {round}: {free}")
        return any(in_turn + free)


if __name__ == "__main__":
    exit_with(main)
