#!/usr/bin/env python3
"""The wait and the processor time of single turns at full size, through the adapters' code.

Every rank is a process with a `Layer`, and every turn is a `Context`, as in the adapters. Blocks have 2 MiB.
A rank checks the blocks that it would load, in the batches of `Pages.load`, but copies none to a device.
The host that takes the turn has the cores in --here for its node and its ranks. The others share --there.
Each line of the output is one turn, as JSON.
"""

import argparse
import hashlib
import json
import multiprocessing
import os
import tempfile
import time
from argparse import Namespace
from collections.abc import Callable
from multiprocessing.connection import Connection
from pathlib import Path

import numpy as np
import tensorkeel as tk
from tensorkeel.engines.context import Context
from tensorkeel.engines.layer import Layer

BLOCK_BYTES = 2 << 20
NEW_BLOCKS = 10
# What a rank of the adapters loads or saves at a time.
STAGING_BYTES = 32 << 20
# For all ranks together, so that the source of an append is cold.
POOL_BYTES = 256 << 20


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=os.path.abspath, default="target/release/tensorkeel")
    parser.add_argument("--blocks", type=int, default=620, help="1.3 GB; 3050 make 6.4")
    parser.add_argument("--ranks", type=int, default=8)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--secure", action="store_true")
    parser.add_argument("--by-keys", dest="sessions", action="store_false")
    parser.add_argument("--disk", help="each of four hosts' cache on disk, such as 2GB")
    parser.add_argument("--contents", choices=("bf16", "fp8", "random"), default="bf16")
    parser.add_argument("--here", default="0-7")
    parser.add_argument("--there", default="8-11")
    parser.add_argument("--node-args", default="")
    args = parser.parse_args()
    os.sched_setaffinity(0, cores(args.there))
    # Standby copies would make the new host a warm one. With drives they are off anyway.
    node_args = args.node_args.split() + ([] if args.disk else ["--spare-copies", "never"])
    with (
        tempfile.TemporaryDirectory() as folder,
        tk.LocalCluster(
            4 if args.disk else 2,
            int((args.blocks + 200) * BLOCK_BYTES * 1.08),
            disk=args.disk,
            secure=args.secure,
            metadata_members=1,
            node_args=node_args,
            binary=confined(args, Path(folder)),
        ) as cluster,
    ):
        (with_drives if args.disk else in_memory)(cluster, args)


def in_memory(cluster: tk.LocalCluster, args: Namespace) -> None:
    here, there, blocks = Engine(cluster, 0, args), Engine(cluster, 1, args), args.blocks
    for name in map(str, range(args.rounds)):
        there.turn(None, name, 0, blocks)
        here.turn("new host", name, blocks, NEW_BLOCKS)
        here.turn("home, loaded", name, blocks + NEW_BLOCKS, NEW_BLOCKS)
        here.turn("home, held", name, blocks + 2 * NEW_BLOCKS, NEW_BLOCKS, loads=False)
        cluster.connect(0).cache("bench").free(name)
        time.sleep(0.5)
    here.turn("append", "last", 0, blocks)
    here.close()
    there.close()


def with_drives(cluster: tk.LocalCluster, args: Namespace) -> None:
    here, clients = Engine(cluster, 0, args), list(map(cluster.connect, range(cluster.hosts)))

    def written() -> None:
        while any(it.status()["disk"]["queued_bytes"] for it in clients):
            time.sleep(0.05)

    # Two sessions push the third out of memory.
    for name in "abc":
        here.turn("append with drives", name, 0, args.blocks, settle=written)
    for name in ("abc" * args.rounds)[: args.rounds]:
        here.turn("from drives", name, args.blocks, 0)
    here.close()


class Engine:
    """One host's ranks."""

    def __init__(self, cluster: tk.LocalCluster, host: int, args: Namespace) -> None:
        self._pipes, spawning, name = [], multiprocessing.get_context("spawn"), tk.draw_engine_name()
        for rank in range(args.ranks):
            ours, theirs = spawning.Pipe()
            arguments = theirs, cluster.socket(host), (name, rank), args, args.there if host else args.here
            spawning.Process(target=run_rank, args=arguments, daemon=True).start()
            self._pipes.append(ours)
        self._pids = {
            "node": [cluster.pid(host)],
            "ranks": [pipe.recv() for pipe in self._pipes],
            "others": [cluster.pid(other) for other in range(cluster.hosts) if other != host],
        }

    def turn(
        self,
        case: str | None,
        name: str,
        have: int,
        new: int,
        *,
        loads: bool = True,
        settle: Callable[[], None] = lambda: None,
    ) -> None:
        self._ask((name, have, new, loads))
        before = self._seconds()
        starts, loaded, ends, found, saved = zip(*self._ask("go"), strict=True)
        settle()
        after, gb = self._seconds(), (have or new) * BLOCK_BYTES / 1e9
        result = {
            "case": case,
            "gb": round(gb, 2),
            "wait_ms": round(1e3 * (max(ends) - min(starts)), 1),
            "load_ms": round(1e3 * (max(loaded) - min(starts)), 1),
            "missed": have - min(found),
            "saved": all(saved),
            "s_per_gb": {who: round((after[who] - before[who]) / gb, 3) for who in after},
            "load_average": round(os.getloadavg()[0]),
        }
        if case:
            print(json.dumps(result), flush=True)
        time.sleep(0.2)

    def close(self) -> None:
        for pipe in self._pipes:
            pipe.send(None)

    def _ask(self, order: object) -> list:
        for pipe in self._pipes:
            pipe.send(order)
        return [pipe.recv() for pipe in self._pipes]

    def _seconds(self) -> dict[str, float]:
        """By each process's clock of processor time."""
        return {who: sum(time.clock_gettime(~it << 3 | 2) for it in pids) for who, pids in self._pids.items()}


def run_rank(orders: Connection, socket: Path, member: tuple[str, int], args: Namespace, where: str) -> None:
    os.sched_setaffinity(0, cores(where))
    (engine, rank), part = member, BLOCK_BYTES // args.ranks
    pool, step = memoryview(pool_of(args.contents, POOL_BYTES // args.ranks, rank)), STAGING_BYTES // part
    layer = Layer(socket, rank=rank, ranks=args.ranks, engine=engine)
    orders.send(os.getpid())
    for request, (name, have, new, loads) in enumerate(iter(orders.recv, None)):
        keys = tk.Keys([hashlib.sha256(f"{name}/{at}".encode()).digest() for at in range(have + new)])
        orders.send("ready")
        orders.recv()
        context = Context(layer, "bench", part, name if args.sessions else None, request=request)
        start, found, pinned = time.monotonic(), 0, []
        for batch, _ in context.stream(keys):
            pinned.append(batch)
            for at in range(0, len(batch), step):
                found += len(tk.checked(batch[at : at + step])) if loads else min(step, len(batch) - at)
        loaded, saved = time.monotonic(), found == have
        for at in range(have, have + new, STAGING_BYTES // BLOCK_BYTES):
            end = min(at + STAGING_BYTES // BLOCK_BYTES, have + new)
            parts = [pool[it * part % len(pool) :][:part] for it in range(at, end)]
            saved = saved and context.save(at, keys[at:end], parts)
        orders.send((start, loaded, time.monotonic(), found, saved))
        context = batch = pinned = None


def pool_of(kind: str, size: int, seed: int) -> np.ndarray:
    """Values whose exponents hold about three bits, as those of a real cache do."""
    rng = np.random.default_rng(seed)
    if kind == "random":
        return rng.integers(0, 256, size, dtype=np.uint8)
    draws = rng.standard_normal(1 << 16) * np.exp2(rng.standard_normal(1 << 16) * 0.9)
    bits = draws.astype(np.float32).view(np.uint32)
    if kind == "bf16":
        table = (bits >> 16).astype(np.uint16)
    else:
        exponent = np.clip((bits >> 23 & 255).astype(np.int32) - 120, 0, 14)
        table = (bits >> 31 << 7 | exponent.astype(np.uint32) << 3 | bits >> 20 & 7).astype(np.uint8)
    return table[rng.integers(0, 1 << 16, size // table.itemsize, dtype=np.uint16)].view(np.uint8)


def confined(args: Namespace, folder: Path) -> Path:
    """A command that starts host 0 on the cores in --here, and the others on those in --there."""
    path = folder / "tensorkeel"
    path.write_text(
        f'#!/bin/sh\ncase "$*" in *host-0*) on={args.here} ;; *) on={args.there} ;; esac\n'
        f'exec taskset -c "$on" {args.binary} "$@"\n'
    )
    path.chmod(0o755)
    return path


def cores(text: str) -> set[int]:
    first, _, last = text.partition("-")
    return set(range(int(first), int(last or first) + 1))


if __name__ == "__main__":
    main()
