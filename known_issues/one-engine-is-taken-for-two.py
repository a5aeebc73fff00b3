"""The only engine on a host can never write again once its two processes have exchanged their ranks.

Each keeps its client and makes a new cache, as the workers of a pool do after a new rendezvous. No rank is
ever in two processes, and the former caches are gone. Yet every write is `Unavailable`: "two engines".

Cause: `Namesakes::enlist` in ranks/namesakes.rs keeps each rank that a process ever had until its connection
closes. So both seem to have both ranks, and `check` takes each for the other's double.

In the control each takes its former rank again.
"""

# Seconds: 25
# Needs: nothing

import multiprocessing
import time

import tensorkeel as tk
from scene import IS_CONTROL, NAMESPACE, exit_with, local_cluster, require


def put(client, rank, key):
    client.cache(NAMESPACE, rank=rank, ranks=2, engine="engine").put([key], [b"part"], timeout=10)


def worker(socket, rank, both, failures):
    client = tk.connect(socket)
    both.wait(60)
    put(client, rank, b"first")
    for pause in (0, 17):
        time.sleep(pause)
        both.wait(60)
        try:
            put(client, rank if IS_CONTROL else 1 - rank, b"after %d" % pause)
        except tk.Unavailable as error:
            print(f"after {pause} s: {error!r}")
            failures.value = 1


def main():
    with local_cluster(1, "16MiB") as cluster:
        context = multiprocessing.get_context("spawn")
        both, failures = context.Barrier(2), context.Value("i")
        workers = [
            context.Process(target=worker, args=(cluster.socket(0), it, both, failures)) for it in (0, 1)
        ]
        for process in workers:
            process.start()
        for process in workers:
            process.join()
            require(process.exitcode == 0, "a worker failed")
    print("writes were refused" if failures.value else "all writes succeeded")
    return failures.value


if __name__ == "__main__":
    exit_with(main)
