"""An append that replaces a session's blocks gets the retryable `Full` for ever, although its result would
fit.

A session has 10 MiB under a quota of 16. The append keeps one block and replaces nine. No view is held and
nothing else is in the namespace, so "Release views, and retry" cannot help.

Cause: the old blocks must outlast a refusal and the new must be in memory before the commit. Only a turn
truncates first (journal/bugs/replace-is-full-for-ever.md). `--ranks` is one of two ranks, and lands.

In the control the quota is 32 MiB.
"""

# Seconds: 35
# Needs: nothing

import sys
import time
from concurrent.futures import ThreadPoolExecutor

import tensorkeel as tk
from scene import IS_CONTROL, MIB, NAMESPACE, block, exit_with, local_cluster, require

RANKS = 2 if "--ranks" in sys.argv else 1


def write(cache, name, at):
    keys = [f"{name}-{index}".encode() for index in range(at, 10)]
    blocks = [block(name, key, MIB // RANKS) for key in keys]
    try:
        if RANKS > 1:
            return bool(cache.turn("agent").append(keys, blocks, at=at))
        return bool(cache.open("agent").append(keys, blocks, at=at, truncate=True))
    except tk.Full:
        return False


def main():
    with local_cluster(3) as cluster, ThreadPoolExecutor() as pool:
        cluster.connect(0).cache(NAMESPACE).set_quota((32 if IS_CONTROL else 16) * MIB)
        part = {"ranks": RANKS, "engine": tk.draw_engine_name() if RANKS > 1 else ""}
        caches = [cluster.connect(0).cache(NAMESPACE, rank=it, **part) for it in range(RANKS)]

        def together(name, at):
            return all(list(pool.map(lambda cache: write(cache, name, at), caches)))

        require(together("old", 0), "the first append was refused")
        refusals, end = 0, time.monotonic() + 30
        while not (has_landed := together("new", 1)) and time.monotonic() < end:
            refusals += 1
            time.sleep(1)
    print(f"the replacing append got Full {refusals} times, and {'landed' if has_landed else 'never landed'}")
    return int(not has_landed)


if __name__ == "__main__":
    exit_with(main)
