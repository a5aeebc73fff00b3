"""After one refused open, a later turn gives an engine's ranks different handles in a healthy cluster.

Every rank runs the same code: repeat `turn` while it is retryable. Rank 0 is refused once (its node is
drained for a moment; a shed open goes the same way) and repeats. Rank 1 comes a little later and succeeds at
once, so it has nothing to repeat. That turn appends nothing. In the next, rank 1 is first: it is given the
OLD handle, and rank 0 supersedes it. Rank 1's append is `Moved`, and rank 0's waits out its whole timeout.
Nothing is stored.

Cause: `Opens::open` (crates/node/src/ranks/opens.rs) now keeps failed opens in the tally, but a late rank is
given only the latest outcome. It never sees the failure, and stays one behind. The release began the count
again.

--control leaves the refusal out.
"""

# Seconds: 10
# Needs: nothing

import time
from concurrent.futures import ThreadPoolExecutor

import tensorkeel as tk
from scene import IS_CONTROL, NAMESPACE, exit_with, local_cluster, require, until


def is_refused(cache, name):
    try:
        cache.turn(name)
    except tk.Retryable:
        return True
    return False


def serve(rank, delay):
    time.sleep(delay)
    began = time.monotonic()
    try:
        rank.turn("agent").append([b"key"], [b"part"], at=0, timeout=5)
    except tk.Retryable as error:
        return f"{type(error).__name__} after {time.monotonic() - began:.1f} s"


def main():
    with local_cluster(3) as cluster, ThreadPoolExecutor(2) as threads:
        operator = cluster.connect(0)
        probe = operator.cache(NAMESPACE)
        ranks = [cluster.connect(0).cache(NAMESPACE, rank=it, ranks=2, engine="e") for it in range(2)]
        if not IS_CONTROL:
            operator.drain("host-0")
            until("the node refuses opens", lambda: is_refused(probe, "probe"))
            require(is_refused(ranks[0], "agent"), "rank 0 was not refused")
            operator.drain("host-0", undo=True)
            until("the node takes opens", lambda: not is_refused(probe, "probe"))
        for rank in ranks:
            until("the rank has its turn", lambda rank=rank: not is_refused(rank, "agent"))

        errors = list(threads.map(serve, ranks, [0.2, 0]))
        print(f"errors of the ranks' next turn: {errors}")
        return int(any(errors))


if __name__ == "__main__":
    exit_with(main)
