"""The processor time of one turn of a long conversation, in its node and in the Python clients of its ranks.

Each rank is a process. It makes the adapters' calls with all keys so far, and stores 16 new blocks.
"""

import argparse
import hashlib
import multiprocessing
import statistics
import time
from multiprocessing.connection import Connection
from pathlib import Path

import tensorkeel as tk

NEW_BLOCKS = 16
PART_BYTES = 8
TURNS_AT_HOME = 200
HOSTS = 6


def run_rank(orders: Connection, sockets: list[Path], rank: int, ranks: int, by_keys: bool) -> None:
    """For each host and length that it is sent, it takes a turn and answers with its processor time."""
    clients = map(tk.connect, sockets)
    caches = [it.cache("bench", rank=rank, ranks=ranks, engine="bench", any_ranks=True) for it in clients]
    keys: list[bytes] = []
    for host, length in iter(orders.recv, None):
        cache, before = caches[host], len(keys)
        keys += [hashlib.sha256(b"%d" % position).digest() for position in range(before, length)]
        parts = [bytes([rank]) * PART_BYTES] * (length - before)
        start = time.process_time()
        turn = None if by_keys else cache.turn("agent")
        found = sum(map(len, (turn or cache).stream(keys).batches()))
        if turn:
            turn.append(keys[before:], parts, at=before)
        else:
            cache.put(keys[before:], parts, after=keys[before - 1] if before else None)
        assert found == before, f"it has found {found} of {before} blocks"
        orders.send(time.process_time() - start)


def node_seconds(cluster: tk.LocalCluster, host: int) -> float:
    """The clock is the one that `clock_getcpuclockid` gives on Linux."""
    return time.clock_gettime(~cluster.pid(host) << 3 | 2)


def measure(blocks: int, ranks: int, by_keys: bool) -> None:
    spawning = multiprocessing.get_context("spawn")
    with tk.LocalCluster(hosts=HOSTS, memory="256MiB", metadata_members=1) as cluster:
        sockets, pipes = [cluster.socket(host) for host in range(HOSTS)], []
        for rank in range(ranks):
            ours, theirs = spawning.Pipe()
            spawning.Process(
                target=run_rank, args=(theirs, sockets, rank, ranks, by_keys), daemon=True
            ).start()
            theirs.close()
            pipes.append(ours)

        def take_turn(host: int) -> tuple[float, float]:
            nonlocal blocks
            start, blocks = node_seconds(cluster, host), blocks + NEW_BLOCKS
            for pipe in pipes:
                pipe.send((host, blocks))
            clients = sum(pipe.recv() for pipe in pipes)
            # Views are released behind the turn, which counts too.
            time.sleep(0.01)
            return node_seconds(cluster, host) - start, clients

        take_turn(0)
        time.sleep(1)
        for place, hosts in ("at home", [0] * TURNS_AT_HOME), ("new host", list(range(1, HOSTS))):
            node, clients = (1000 * statistics.mean(it) for it in zip(*map(take_turn, hosts), strict=True))
            way = "by keys" if by_keys else "session"
            print(f"{ranks} ranks, {way}, {place:<8}  node {node:7.2f} ms  all clients {clients:7.2f} ms")
        for pipe in pipes:
            pipe.send(None)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--blocks", type=int, default=62_500)
    parser.add_argument("--ranks", type=int, default=8)
    args = parser.parse_args()
    for by_keys in False, True:
        measure(args.blocks, args.ranks, by_keys)


if __name__ == "__main__":
    main()
