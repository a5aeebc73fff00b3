"""How long one turn of a long conversation takes, and its processor time in its node and in its ranks.

Each rank is a Python process. It makes the adapters' calls with all keys so far, and stores 16 new blocks.
With ``--keys packed`` it unpickles a `tk.Keys` on the clock, as vLLM's workers do, and keeps no list.
``--adapter`` adds the code that all adapters have around those calls, and unpickles a list too.
"""

import argparse
import hashlib
import multiprocessing
import pickle
import statistics
import time
from collections.abc import Sequence
from functools import partial
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

import tensorkeel as tk
from tensorkeel.engines.context import Context
from tensorkeel.engines.layer import Layer

NEW_BLOCKS = 16
PART_BYTES = 8
TURNS_AT_HOME = 200
HOSTS = 6


def with_client(cache: tk.Cache, name: str | None, keys: Sequence[bytes], parts: list[bytes]) -> int:
    """Takes a turn whose last keys are those of ``parts``, and returns how many blocks it has found."""
    cache = cache.for_request(len(keys))
    turn, before = cache.turn(name) if name else None, len(keys) - len(parts)
    found = sum(map(len, (turn or cache).stream(keys).batches()))
    if turn:
        turn.append(keys[before:], parts, at=before)
    else:
        cache.put(keys[before:], parts, after=keys[before - 1] if before else None)
    return found


def with_adapter(layer: Layer, name: str | None, keys: Sequence[bytes], parts: list[bytes]) -> int:
    """As `with_client`."""
    context, before = Context(layer, "bench", PART_BYTES, name, request=len(keys)), len(keys) - len(parts)
    batches = list(context.stream(keys))
    assert context.save(before, keys[before:], parts)
    return sum(len(batch.blocks) for batch in batches)


def run_rank(
    orders: Connection, sockets: list[Path], rank: int, engine: str, args: argparse.Namespace, by_keys: bool
) -> None:
    """For each host and length that it is sent, it takes a turn and answers with its times."""
    part: dict[str, Any] = {"rank": rank, "ranks": args.ranks, "engine": engine}
    if args.adapter:
        hosts = [partial(with_adapter, Layer(socket, 30, **part)) for socket in sockets]
    else:
        hosts = [
            partial(with_client, tk.connect(it).cache("bench", any_ranks=True, **part)) for it in sockets
        ]
    keys: list[bytes] = []
    packed = tk.Keys() if args.keys == "packed" else None
    for host, length in iter(orders.recv, None):
        before = len(keys)
        keys += [hashlib.sha256(b"%d" % position).digest() for position in range(before, length)]
        parts = [bytes([rank]) * PART_BYTES] * (length - before)
        if packed is not None:
            packed += keys[before:]
        sent = pickle.dumps(packed or keys) if packed or args.adapter else None
        orders.send("ready")
        orders.recv()
        began, start = time.monotonic(), time.process_time()
        found = hosts[host](None if by_keys else "agent", pickle.loads(sent) if sent else keys, parts)
        assert found == before, f"it has found {found} of {before} blocks"
        orders.send((began, time.monotonic(), time.process_time() - start))


def node_seconds(cluster: tk.LocalCluster, host: int) -> float:
    """The clock is the one that `clock_getcpuclockid` gives on Linux."""
    return time.clock_gettime(~cluster.pid(host) << 3 | 2)


def measure(args: argparse.Namespace, by_keys: bool) -> None:
    blocks, ranks, engine = args.blocks, args.ranks, tk.draw_engine_name()
    spawning = multiprocessing.get_context("spawn")
    with tk.LocalCluster(hosts=HOSTS, memory="256MiB", metadata_members=1) as cluster:
        sockets, pipes = [cluster.socket(host) for host in range(HOSTS)], []
        for rank in range(ranks):
            ours, theirs = spawning.Pipe()
            spawning.Process(
                target=run_rank, args=(theirs, sockets, rank, engine, args, by_keys), daemon=True
            ).start()
            theirs.close()
            pipes.append(ours)

        def take_turn(host: int) -> tuple[float, float, float]:
            nonlocal blocks
            start, blocks = node_seconds(cluster, host), blocks + NEW_BLOCKS
            for order in (host, blocks), "go":
                for pipe in pipes:
                    pipe.send(order)
                answers = [pipe.recv() for pipe in pipes]
            began, ended, clients = zip(*answers, strict=True)
            # Views are released behind the turn, which counts too.
            time.sleep(0.01)
            return node_seconds(cluster, host) - start, sum(clients), max(ended) - min(began)

        take_turn(0)
        time.sleep(1)
        for place, hosts in ("at home", [0] * TURNS_AT_HOME), ("new host", list(range(1, HOSTS))):
            *used, took = zip(*map(take_turn, hosts), strict=True)
            node, clients = (1000 * statistics.mean(it) for it in used)
            way = "by keys" if by_keys else "session"
            print(
                f"{ranks} ranks, {way}, {place:<8}  median {1000 * statistics.median(took):7.2f} ms"
                f"  node {node:7.2f} ms  all clients {clients:7.2f} ms"
            )
        for pipe in pipes:
            pipe.send(None)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--blocks", type=int, default=62_500)
    parser.add_argument("--ranks", type=int, default=8)
    parser.add_argument("--keys", choices=("list", "packed"), default="list")
    parser.add_argument("--adapter", action="store_true")
    args = parser.parse_args()
    for by_keys in False, True:
        measure(args, by_keys)


if __name__ == "__main__":
    main()
