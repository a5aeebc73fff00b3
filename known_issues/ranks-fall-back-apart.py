"""One rank's turn falls back and a later rank's does not, so both appends wait out their timeouts and store
nothing.

A session's shard is silent when rank 0 begins its turn, and answers again when rank 1 does, well within 15 s.
Rank 0 then puts, and rank 1 appends. Each waits for the other until its timeout (8 s here, 30 s by default),
in a cluster that is healthy by then. Rank 0 counts the blocks as `unsaved`, and rank 1 gets `Unavailable`.

Likely cause: each rank decides on its fallback alone (`Cache::unless_down`, crates/client/src/turn/mod.rs),
and `Writes::wait` (crates/node/src/ranks/writes.rs) keeps a put and an append at separate barriers.

--control has both ranks begin their turns while the shard is silent.
"""

# Seconds: 15
# Needs: nothing

import time
from concurrent.futures import ThreadPoolExecutor

import tensorkeel as tk
from scene import IS_CONTROL, NAMESPACE, exit_with, require


def append(turn):
    try:
        return len(turn.append([b"key"], [b"part"], at=0, timeout=8))
    except tk.Retryable as error:
        return type(error).__name__


def main():
    with tk.LocalCluster(5, "64MiB", metadata_members=1) as cluster, ThreadPoolExecutor(2) as threads:
        name = next(name for name in map(str, range(999)) if cluster.owner_of(NAMESPACE, name) == 1)
        ranks = [cluster.connect(0).cache(NAMESPACE, rank=it, ranks=2, engine="e") for it in range(2)]
        cluster.metadata.pause()
        cluster.pause(1)
        turns = [rank.turn(name) for rank in ranks[: 2 if IS_CONTROL else 1]]
        cluster.resume(1)
        cluster.metadata.resume()
        require(turns[0].fell_back, "the first turn has not fallen back")
        time.sleep(2)
        cluster.wait_ready()
        turns += [rank.turn(name) for rank in ranks[len(turns) :]]

        began = time.monotonic()
        outcomes, took = list(threads.map(append, turns)), time.monotonic() - began
        print(
            f"fell back: {[turn.fell_back for turn in turns]}; "
            f"versions or errors: {outcomes}, after {took:.1f} s"
        )
        return outcomes != [1, 1] and took > 7


if __name__ == "__main__":
    exit_with(main)
