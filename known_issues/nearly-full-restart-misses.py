"""A rolling restart can cost misses once sessions take four fifths of the other hosts' memory.

docs/policies.md: no session is evicted while another host has room, and a rolling restart misses no block.

Agents take turns on five hosts of 32 MiB, and four of those are restarted in turn, twice. It is a race, so
there are four tries.
"""

# Seconds: 240
# Needs: nothing

import random
import threading
import time

import tensorkeel as tk
from scene import MIB, NAMESPACE, exit_with, terminate

HOSTS, AGENTS = 5, 116


def agent(caches, number, ended, misses):
    rng = random.Random(number)
    goal = rng.uniform(0.1, 2.2) * MIB
    for life in range(1 << 30):
        name, size, host = f"{number}-{life}", 0, rng.randrange(HOSTS)
        while size < goal:
            if ended.wait(rng.expovariate(1 / 0.12)):
                return
            host = rng.randrange(HOSTS) if rng.random() < 0.3 else host
            data = rng.randbytes(rng.choice([4096, 70_001, 512 << 10]))
            try:
                session = caches[host].open(name)
                with session.resolve() as blocks:
                    if blocks.missed:
                        misses.append(name)
                    session.append([data[:16]], [data], at=len(blocks), truncate=True)
                    size = sum(len(block.data) for block in blocks) + len(data)
            except (tk.Retryable, tk.Unconfirmed):
                host = rng.randrange(HOSTS)
        while not ended.is_set():
            try:
                caches[rng.randrange(HOSTS)].free(name)
                break
            except tk.Error:
                time.sleep(0.01)
        goal = 2 * MIB


def has_misses():
    with tk.LocalCluster(hosts=HOSTS, memory="32MiB", metadata_members=1) as cluster:
        caches = [cluster.connect(host).cache(NAMESPACE) for host in range(HOSTS)]
        ended, misses = threading.Event(), []
        threads = [threading.Thread(target=agent, args=(caches, n, ended, misses)) for n in range(AGENTS)]
        for thread in threads:
            thread.start()
        try:
            time.sleep(8)
            for host in [1, 2, 3, 4] * 2:
                terminate(cluster, host)
                time.sleep(2)
                cluster.restart(host)
                cluster.wait_ready()
                time.sleep(1)
        finally:
            ended.set()
            for thread in threads:
                thread.join()
        size = sum(row["bytes"] for row in cluster.connect(0).sessions()) // MIB
    print(f"sessions take {size} of the 128 MiB of four hosts, and {len(misses)} turns missed blocks")
    return bool(misses)


def main():
    return int(any(has_misses() for _ in range(4)))


if __name__ == "__main__":
    exit_with(main)
