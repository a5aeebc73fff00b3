"""With two racks under load, a restarted host says that it is catching up for over 25 s.

Four hosts stand in two racks. Engines put, append, fork, truncate, read and free, and one rack is killed
for 3 s. Without the puts and reads, its hosts are ready after 20 s.

Likely cause: `has_caught_up` in crates/node/src/store/disk/reconciler/mod.rs wants a pair's tallies to be
equal, which under load they seldom are, or 10 s without a fragment that another holder has passed on.

In the control the load ends before the restart, and they take 20 s too.
"""

# Seconds: 45
# Needs: nothing

import contextlib
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import tensorkeel as tk
from operated_cluster import Cluster
from scene import IS_CONTROL, KIB, NAMESPACE, exit_with, within

ENGINES, PATIENCE_S = 16, 25


def engine(cluster, number, has_ended):
    draw, caches = random.Random(number), {}
    while not has_ended.wait(0.01):
        host = number % 4 if draw.random() < 0.8 else draw.randrange(4)
        name, other = (f"agent-{number}-{it}" for it in draw.sample(range(8), 2))
        keys = [draw.randbytes(16) for _ in range(draw.randint(1, 4))]
        blocks = [key * KIB for key in keys]
        with contextlib.suppress(tk.Error, ValueError):
            if host not in caches:
                caches[host] = cluster[host].connect(timeout=2).cache(NAMESPACE)
            cache = caches[host]
            match draw.randrange(10):
                case 0:
                    cache.free(name)
                case 1:
                    cache.free(other)
                    cache.fork(name, other)
                case 2:
                    cache.open(name).truncate(draw.randint(1, 5))
                case 3:
                    cache.put(keys, keys)
                case 4:
                    cache.read(name).release()
                case _:
                    cache.open(name).append(keys, blocks)


def main():
    has_ended = threading.Event()
    with (
        Cluster(4, "--cache-disk=192MiB", each=lambda host: [f"--rack=rack-{host % 2}"]) as cluster,
        ThreadPoolExecutor(ENGINES) as pool,
    ):
        engines, rack = [pool.submit(engine, cluster, it, has_ended) for it in range(ENGINES)], cluster[1::2]
        try:
            time.sleep(8)
            for node in rack:
                node.kill()
            time.sleep(3)
            if IS_CONTROL:
                has_ended.set()
            for node in rack:
                node.start()
            began = time.monotonic()
            within(lambda: all(node.is_ready() for node in rack), PATIENCE_S)
            took, answers = time.monotonic() - began, [node.get("/readyz")[1].strip() for node in rack]
        finally:
            has_ended.set()
        for it in engines:
            it.result()
    print(f"{took:.0f} s after their restart, the hosts say {answers}")
    return int(any("catching up" in answer for answer in answers))


if __name__ == "__main__":
    exit_with(main)
