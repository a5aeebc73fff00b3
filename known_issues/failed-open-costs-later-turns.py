"""After one failed open, ranks that are in step miss a whole healthy session, turn after turn, for 16 s.

Both ranks try a fork whose parent is missing, and go on with turns. Those hit. Another host then rewrites the
session, with other keys. No view is held, yet each new turn of both ranks finds nothing, until they append.

Promise: docs/ranks.md, "They get another once they have appended it, or in their next turn", and bytes are
missed only if their holders have failed or evicted them.

Cause: `Rounds::end_open` sets `is_in_doubt` even if all ranks got that one failure, and `begin_open` then
begins no new round until they append. `Round::rivals` holds a handle's positions whatever their keys.

In the control no fork is tried.
"""

# Seconds: 25
# Needs: nothing

import time
from contextlib import suppress

import tensorkeel as tk
from scene import IS_CONTROL, NAMESPACE, exit_with, local_cluster, require


def main():
    with local_cluster(3, "16MiB") as cluster:
        here, there = cluster.connect(0), cluster.connect(1).cache(NAMESPACE)
        ranks = [here.cache(NAMESPACE, rank=it, ranks=2, engine="e", any_ranks=True) for it in (0, 1)]

        def found(key):
            return [len(it.turn("chat").resolve([key])) for it in ranks]

        for cache in () if IS_CONTROL else ranks:
            with suppress(tk.Miss):
                cache.fork("none", "chat")
        there.open("chat").append([b"old"], [b"aa"])
        require(found(b"old") == found(b"old") == [1, 1], "the first turns have missed")
        there.open("chat").append([b"new"], [b"bb"], at=0, truncate=True)
        began, misses = time.monotonic(), 0
        while found(b"new") != [1, 1] and misses < 30:
            misses += 1
            time.sleep(1)
    print(f"{misses} turns have missed, in {time.monotonic() - began:.0f} s")
    return int(misses > 0)


if __name__ == "__main__":
    exit_with(main)
