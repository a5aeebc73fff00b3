#!/usr/bin/env python3
"""Hundreds of children go on from one context of 12,500 blocks, for three turns on 12 hosts with drives.

Blocks have 64 bytes, so only the counts are real. Meanwhile bystanders put and read 16 blocks.
"""

import argparse
import os
import random
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

import tensorkeel as tk

HOSTS, BLOCKS, BLOCK, TURNS = 12, 12_500, bytes(64), 3
Outcome = tuple[float, str]


def new_keys(count: int) -> list[bytes]:
    return [os.urandom(32) for _ in range(count)]


def timed(call: Callable[..., str], *arguments: int) -> Outcome:
    began = time.monotonic()
    try:
        outcome = call(*arguments)
    except tk.Error as error:
        outcome = type(error).__name__
    return time.monotonic() - began, outcome


def show(name: str, calls: list[Future[Outcome]]) -> None:
    waits, outcomes = zip(*sorted(call.result() for call in calls), strict=True)
    print(
        f"{name}: median {waits[len(waits) // 2]:.3f} s, longest {waits[-1]:.3f} s, {dict(Counter(outcomes))}"
    )


def run(cluster: tk.LocalCluster, pool: ThreadPoolExecutor, children: int, chunk_blocks: int) -> None:
    clients = [cluster.connect(host) for host in range(HOSTS)]
    caches, keys = [client.cache("model") for client in clients], new_keys(BLOCKS)
    for number in range(240):  # so that the holders' trees are not empty
        caches[number % HOSTS].put(new_keys(3200), [BLOCK] * 3200)
    for at in range(0, BLOCKS, chunk_blocks):
        some = keys[at : at + chunk_blocks]
        caches[0].put(some, [BLOCK] * len(some), after=keys[at - 1] if at else None)
    context, owns = tk.Keys(keys), [new_keys(8 * TURNS) for _ in range(children)]
    time.sleep(4)

    def child(number: int, turn: int) -> str:
        cache, own = caches[number % HOSTS], owns[number][: 8 * turn + 8]
        with cache.resolve(context + tk.Keys(own), verify=False) as blocks:
            if (found := len(blocks) - BLOCKS) < 0 or blocks.shed:
                return "shed" if blocks.shed else "missed"
            if rest := own[found:]:
                cache.put(rest, [BLOCK] * len(rest), after=own[found - 1] if found else keys[-1])
        return "ok"

    def bystander() -> str:
        own, (here, there) = new_keys(16), random.sample(caches, 2)
        here.put(own, [BLOCK] * 16)
        with there.resolve(own) as blocks:
            return "ok" if len(blocks) == 16 else "shed" if blocks.shed else "missed"

    def total(name: str) -> int:
        return sum(client.status()[name] for client in clients)

    def control_seconds() -> float:
        stats = (Path(f"/proc/{pid}/task/{pid}/stat").read_text() for pid in map(cluster.pid, range(HOSTS)))
        return sum(sum(map(int, it.rpartition(")")[2].split()[11:13])) for it in stats) / 100

    sent, takeovers, spent, began = (
        total("sent_bytes"),
        total("takeovers"),
        control_seconds(),
        time.monotonic(),
    )
    turns: list[list[Future[Outcome]]] = [[] for _ in range(TURNS)]
    others = []
    events = [(3 * turn + 0.5 * it / children, it, turn) for turn in range(TURNS) for it in range(children)]
    for due, number, turn in sorted(events + [(at / 20, -1, 0) for at in range(240)]):
        time.sleep(max(0, began + due - time.monotonic()))
        if number < 0:
            others.append(pool.submit(timed, bystander))
        else:
            turns[turn].append(pool.submit(timed, child, number, turn))
    for turn, calls in enumerate(turns):
        show(f"children's turn {turn + 1}", calls)
    show("bystanders", others)
    sent_mb = (total("sent_bytes") - sent) / children / 1e6
    print(f"{total('takeovers') - takeovers} takeovers; {sent_mb:.2f} MB sent for each child")
    print(f"the control threads have taken {control_seconds() - spent:.1f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--children", type=int, default=300)
    parser.add_argument("--chunk-blocks", type=int, default=16, help="16 is a full chunk of blocks of 2 MiB")
    parser.add_argument("--disk", default="64MiB", help="0 leaves the drives out")
    parser.add_argument("--binary")
    options = parser.parse_args()
    cluster = tk.LocalCluster(HOSTS, "32MiB", disk=options.disk, metadata_members=1, binary=options.binary)
    with cluster, ThreadPoolExecutor(2000) as pool:
        run(cluster, pool, options.children, options.chunk_blocks)


if __name__ == "__main__":
    main()
