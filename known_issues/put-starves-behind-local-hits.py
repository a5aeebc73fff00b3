"""While engines keep hitting by keys, a put that needs a ninth of the memory is refused for as long as it is
repeated.

docs/overload.md: "A node also lets in only as many turns as its memory can finish", and "Admitted turns may
pin seven eighths of the node's memory together". docs/semantics.md: after `Full`, "Retry".

1. A node has 128 MiB, and a cache on disk. Ten engines each have a conversation of 12 MiB.
2. Each resolves its conversation, holds the view for about 0.3 s, stores one block, releases the view, and
   begins again.
3. An eleventh stores a new conversation of 14 MiB, which is under an eighth. It retries after `Full`, for 30
   s at most.
The control does the same with sessions.
"""

# Seconds: 50

import os
import random
import sys
import threading
import time

import tensorkeel as tk

ENGINES, BLOCKS, NEW_BLOCKS, BLOCK, PATIENCE = 10, 48, 56, os.urandom(256 << 10), 30


def keys(name, count):
    return [f"{name}-{i}".encode() for i in range(count)]


def turn(cache, by_keys, name, prompt, hold):
    session = None if by_keys else cache.open(name)
    with cache.resolve(prompt) if by_keys else session.resolve(limit=len(prompt) - 1) as found:
        time.sleep(hold)
        at = len(found)
        if by_keys:
            cache.put(prompt[at:], [BLOCK] * len(prompt[at:]), after=prompt[at - 1] if at else None)
        else:
            session.append(prompt[at:], [BLOCK] * len(prompt[at:]), at=at, truncate=True)


def longest_wait(by_keys):
    with tk.LocalCluster(hosts=1, memory="128MiB", disk="512MiB", metadata_members=1) as cluster:
        cache, stop = cluster.connect(0).cache("m"), threading.Event()

        def engine(name):
            own = cluster.connect(0).cache("m")
            while not stop.is_set():
                try:
                    turn(own, by_keys, name, [*keys(name, BLOCKS), os.urandom(8)], random.uniform(0.15, 0.45))
                except tk.Full:
                    time.sleep(0.02)

        names = [f"old-{it}" for it in range(ENGINES)]
        for name in names:
            turn(cache, by_keys, name, keys(name, BLOCKS), 0)
        time.sleep(1)
        threads = [threading.Thread(target=engine, args=(name,)) for name in names]
        [thread.start() for thread in threads]
        time.sleep(3)
        longest = refusals = 0
        for name in ("new-1", "new-2", "new-3"):
            began = time.monotonic()
            while longest < PATIENCE and time.monotonic() - began < PATIENCE:
                try:
                    turn(cache, by_keys, name, keys(name, NEW_BLOCKS), 0)
                    break
                except tk.Full:
                    refusals += 1
                    time.sleep(0.02)
            longest = max(longest, time.monotonic() - began)
            time.sleep(1)
        stop.set()
        [thread.join() for thread in threads]
        print(
            f"{'by keys' if by_keys else 'sessions'}: the longest new turn took {longest:.1f} s; {refusals} "
            f"refusals"
        )
        return longest


if longest_wait(by_keys=False) > 10:
    print("could not set the scene: the control is slow too")
    sys.exit(2)
sys.exit(1 if longest_wait(by_keys=True) > 10 else 0)
