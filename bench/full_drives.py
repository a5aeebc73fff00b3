#!/usr/bin/env python3
"""Gives a few hosts a real host's count of fragments, stops them all, and times their start until reads hit.

Each chunk is one block of 16 bytes, so only the counts are real. A million take about 1 GB of memory.
"""

import argparse
import random
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

import tensorkeel as tk

CHUNKS_A_SESSION = 100


def keys_of(session: int) -> list[bytes]:
    return [(session << 32 | at).to_bytes(16, "big") for at in range(CHUNKS_A_SESSION)]


def store(client: tk.Client, sessions: range) -> None:
    cache = client.cache("model")
    for session in sessions:
        cache.open(str(session)).append(keys_of(session), keys_of(session))
        while session % 16 == 0 and client.status()["disk"]["queued_bytes"] > 100_000:
            time.sleep(0.02)


def read(cache: tk.Cache, session: int) -> str:
    try:
        with cache.open(str(session)).resolve() as blocks:
            assert all(block.data == key for block, key in zip(blocks, keys_of(session), strict=False))
            return "hit" if len(blocks) == CHUNKS_A_SESSION else "missed"
    except tk.Error as error:
        return type(error).__name__


@contextmanager
def watching(cluster: tk.LocalCluster, step: str) -> Iterator[None]:
    """Prints how long the first host's control thread has taken to answer meanwhile."""
    client, waits, has_ended = cluster.connect(0), list[float](), threading.Event()

    def ask() -> None:
        while not has_ended.wait(0.005):
            began = time.monotonic()
            client.status(timeout=60)
            waits.append(1e3 * (time.monotonic() - began))

    with ThreadPoolExecutor(1) as pool:
        asking = pool.submit(ask)
        try:
            yield
        finally:
            has_ended.set()
        asking.result()
    waits.sort()
    most, longest = waits[len(waits) * 99 // 100], waits[-1]
    print(f"{step}: a status takes {most:.0f} ms at the 99th percentile, and {longest:.0f} at most")


def run(cluster: tk.LocalCluster, sessions: int, seconds: float) -> None:
    with ThreadPoolExecutor(4) as pool:
        clients = [cluster.connect(at % cluster.hosts) for at in range(4)]
        list(pool.map(store, clients, [range(at, sessions, 4) for at in range(4)]))
    time.sleep(5)
    print(
        "fragments:", [cluster.connect(host).status()["disk"]["fragments"] for host in range(cluster.hosts)]
    )
    began = time.monotonic()
    cluster.stop(timeout=300)
    print(f"stopped in {time.monotonic() - began:.1f} s")

    with ThreadPoolExecutor(1) as pool:
        began, cache = time.monotonic(), None
        start = pool.submit(
            lambda: (cluster.start(timeout=600), cluster.wait_ready(timeout=600), time.monotonic())[-1]
        )
        while cache is None or read(cache, random.randrange(sessions)) != "hit":
            time.sleep(0.1)
            with suppress(tk.Error):
                cache = cache or tk.connect(cluster.socket(0)).cache("model")
        print(f"the first hit comes {time.monotonic() - began:.1f} s after the start", flush=True)
        for step in "until it is ready", "afterwards":
            outcomes, end = Counter[str](), time.monotonic() + seconds
            with watching(cluster, step):
                while not outcomes or (time.monotonic() < end if step == "afterwards" else not start.done()):
                    outcomes[read(cache, random.randrange(sessions))] += 1
                    time.sleep(0.05)
            print(f"{step}: {dict(outcomes)}", flush=True)
        print(f"it was ready {start.result() - began:.1f} s after the start")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", type=int, default=1)
    parser.add_argument("--chunks", type=float, default=3e6)
    parser.add_argument(
        "--seconds", type=float, default=15, help="for how long it reads once the hosts are ready"
    )
    parser.add_argument("--binary")
    options = parser.parse_args()
    with tk.LocalCluster(
        options.hosts,
        "16MiB",
        disk=f"{int(options.chunks * 300) // 2**20 + 16}MiB",
        metadata_members=1,
        binary=options.binary,
        node_args=["--chunk-size=16B"],
    ) as cluster:
        run(cluster, int(options.chunks) // CHUNKS_A_SESSION, options.seconds)


if __name__ == "__main__":
    main()
