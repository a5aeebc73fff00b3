#!/usr/bin/env python3
"""What a cold block costs. Recorded agents put their turns by keys, until most are only on the drives.

A block of 64 bytes stands for one of 57 KB, and chunks are scaled alike.
Pauses of ten minutes last `PAUSE_S`, and others no time.
"""

import argparse
import heapq
import random
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from pathlib import Path

import tensorkeel as tk
from generate import read_data

HOSTS, BLOCK_BYTES, REAL_BLOCK_BYTES, PAUSE_S = 8, 64, 57_000, 2
CHUNK_BLOCKS = (32 << 20) // REAL_BLOCK_BYTES
BLOCKS_ON_28_TB = 28e12 * 6 / 8 / REAL_BLOCK_BYTES
Turns = list[tuple[float, int, int]]


def converse(cache: tk.Cache, turns: Turns, keys: list[bytes]) -> Iterator[None]:
    """Yields at each long pause. `keys` ends up as the last context."""
    for before, (at, kept, blocks) in zip([turns[0], *turns], turns, strict=False):
        if at - before[0] >= 600:
            yield
        del keys[kept:]
        while len(keys) < blocks:
            new = [random.randbytes(32) for _ in range(min(CHUNK_BLOCKS, blocks - len(keys)))]
            cache.put(new, [2 * key for key in new], after=keys[-1] if keys else None)
            keys += new


def load(socket: Path, recordings: list[Turns]) -> list[list[bytes]]:
    """Returns some of the last contexts."""
    cache, contexts = tk.connect(socket).cache("model"), [list[bytes]() for _ in recordings]
    due = [(0.0, at, converse(cache, turns, contexts[at])) for at, turns in enumerate(recordings)]
    while due:
        when, at, agent = heapq.heappop(due)
        time.sleep(max(0, when - time.monotonic()))
        for _ in agent:
            heapq.heappush(due, (time.monotonic() + PAUSE_S, at, agent))
            break
    return contexts[::8]


def measure(cluster: tk.LocalCluster) -> dict[str, int]:
    statuses = [cluster.connect(host).status() for host in range(HOSTS)]
    files = [Path(f"/proc/{cluster.pid(host)}/status").read_text() for host in range(HOSTS)]
    return {
        "fragments": sum(it["disk"]["fragments"] for it in statuses),
        "merged": sum(it["disk"].get("merged_bytes", 0) for it in statuses) // BLOCK_BYTES,
        "heap": sum(it["heap_bytes"] for it in statuses),
        "resident": sum(int(it.partition("RssAnon:")[2].split()[0]) << 10 for it in files),
    }


def run(cluster: tk.LocalCluster, copies: int) -> None:
    recordings = [it["turns"] for it in read_data("coding-sessions.jsonl.xz")] * copies
    blocks = sum(total - kept for turns in recordings for _, kept, total in turns)
    shares, figures = [recordings[host::HOSTS] for host in range(HOSTS)], []
    with ProcessPoolExecutor(HOSTS, get_context("spawn")) as pool:
        # The first round fills memory, so that each block of the second makes one cold.
        for _ in range(2):
            contexts = list(pool.map(load, map(cluster.socket, range(HOSTS)), shares))
            time.sleep(20)  # until the small chunks have left the drives
            figures.append(measure(cluster))
    each = {name: (value - figures[0][name]) / blocks for name, value in figures[1].items()}
    missed = 0
    for host, some in enumerate(contexts):
        cache = cluster.connect((host + 1) % HOSTS).cache("model")
        for keys in some:
            with cache.resolve(keys) as found:
                assert all(block.data == 2 * key for block, key in zip(found, keys, strict=False))
                missed += len(keys) - len(found)
    print(
        f"{blocks} further blocks: {HOSTS / each['fragments']:.0f} a chunk,"
        f" or {each['fragments'] * BLOCKS_ON_28_TB / 1e6:.1f} million fragments on 28 TB;"
        f" wear {1 + each['merged']:.2f};"
        f" {each['heap']:.1f} B of heap and {each['resident']:.1f} resident for each; {missed} missed"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--copies", type=int, default=4, help="of the recording's 1.7 million blocks, in each round"
    )
    parser.add_argument("--merge-after", default="1s", help="1h turns merging off")
    parser.add_argument("--binary")
    options = parser.parse_args()
    with tk.LocalCluster(
        HOSTS,
        f"{8 * options.copies}MiB",
        disk=f"{128 * options.copies}MiB",
        metadata_members=1,
        binary=options.binary,
        node_args=[f"--chunk-size={CHUNK_BLOCKS * BLOCK_BYTES}", f"--merge-after={options.merge_after}"],
    ) as cluster:
        run(cluster, options.copies)


if __name__ == "__main__":
    main()
