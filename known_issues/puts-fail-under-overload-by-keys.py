"""When conversations by keys far outrun the links and drives, turns fail with `Full`.

docs/benchmarks.md, "Overload": "The goal is no failed turn." docs/overload.md: "A node also lets in only as
many turns as its memory can finish".

Five hosts have 24 MiB each, links of 12 MB/s and drives of 8 MB/s. 240 conversations grow to 5 MiB. Each turn
goes to any host, resolves its keys, releases them, and puts what it missed and two blocks more. With 96
conversations it takes starved processors too.
"""

# Seconds: 120

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import tensorkeel as tk
from scene import NAMESPACE, block, exit_with

CONVERSATIONS, BLOCKS, SIZE = 240, 40, 128 << 10


def converse(caches, number, failed, end):
    rng, keys = random.Random(number), []
    while time.monotonic() < end and not failed.is_set():
        if not keys or len(keys) >= BLOCKS:
            name, keys, length = f"{number}-{rng.random()}", [], 2
        cache = rng.choice(caches)
        try:
            found = 0
            if keys:
                with cache.resolve(keys, timeout=15) as blocks:
                    found = len(blocks)
            keys = [f"{name}/{i}".encode() for i in range(length)]
            data = [block(name, i, SIZE) for i in range(found, length)]
            cache.put(keys[found:], data, after=keys[found - 1] if found else None, timeout=15)
        except tk.Full as error:
            print(f"a turn of {length} blocks failed: {error!r}")
            failed.set()
        length += 2
        time.sleep(0.2)


def main():
    rates = {"disk": "96MiB", "disk_rate": "8MB", "node_args": ["--link-rate=12MB"]}
    with tk.LocalCluster(hosts=5, memory="24MiB", metadata_members=1, **rates) as cluster:
        caches = [cluster.connect(host).cache(NAMESPACE) for host in range(5)]
        failed, end = threading.Event(), time.monotonic() + 120
        with ThreadPoolExecutor(CONVERSATIONS) as pool:
            list(pool.map(lambda number: converse(caches, number, failed, end), range(CONVERSATIONS)))
        return int(failed.is_set())


exit_with(main)
