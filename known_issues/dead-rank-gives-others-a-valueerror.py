"""If rank 0 dies during a turn's append, the surviving ranks get `ValueError` for correct arguments.

Two ranks, each a process, find blocks by key in a turn and append after them. Rank 0 is killed. Rank 1's
append raises `ValueError: the blocks are not in the views that were named`, which `except tk.Error` does not
catch.

Likely cause: `Writes::lead` (crates/node/src/ranks/writes.rs) runs the joint append as rank 0's engine, with
its pins. While it hashes the parts, that connection ends and `take_grants` drops them. `Engine::pinned_parts`
(engines/engine.rs) then answers `Invalid`, which goes to all ranks.

`--control` kills rank 1 instead.
"""

# Seconds: 10
# Needs: root ip nsenter

import multiprocessing
import os
import random
import time
from pathlib import Path

import tensorkeel as tk
from networked_cluster import Cluster, exit_with, keys
from scene import IS_CONTROL, MIB, NAMESPACE


def rank(socket, number, attempt, barrier, results):
    cache, part = (
        tk.connect(socket).cache(NAMESPACE, rank=number, ranks=2, engine=f"e{attempt}"),
        bytes([number]) * (4 * MIB),
    )
    prompt = keys(f"prompt{attempt}", 2)
    barrier.wait()
    try:
        cache.put(prompt, [part[:64]] * 2, timeout=1)
        for index in range(10_000):
            turn, new = cache.turn("session"), keys(f"{attempt}/{index}", 2)
            with turn.resolve(prompt + new):
                turn.append(new, [part] * 2, at=2, timeout=1)
            prompt = keys(f"prompt{attempt}/{index}", 2)
            cache.put(prompt, [part[:64]] * 2, timeout=1)
    except Exception as error:
        os.write(results, f"{'ok' if isinstance(error, tk.Error) else 'BAD'} {error!r}\n".encode())
    os._exit(0)


def main():
    hosts, context = ["h0", "h1", "h2"], multiprocessing.get_context("fork")
    with Cluster("--initial-hosts=3", "--spare-copies=never") as cluster:
        for host in hosts:
            cluster.start(host)
        cluster.ready(*hosts)
        results = os.open(f"{cluster.dir}/results", os.O_CREAT | os.O_APPEND | os.O_WRONLY)
        for attempt in range(30 if IS_CONTROL else 150):
            barrier = context.Barrier(3)
            ranks = [
                context.Process(target=rank, args=(f"{cluster.dir}/h0.sock", it, attempt, barrier, results))
                for it in range(2)
            ]
            [it.start() for it in ranks]
            barrier.wait(20)
            time.sleep(random.uniform(0.05, 0.15))
            ranks[IS_CONTROL].kill()
            [it.join(40) for it in ranks]
            if bad := [
                line
                for line in Path(cluster.dir, "results").read_text().splitlines()
                if line.startswith("BAD")
            ]:
                print(f"at kill {attempt + 1}, the surviving rank got", bad[0][4:].strip())
                return 1
        print(f"in {attempt + 1} kills the surviving rank got only documented errors")
        return 0


if __name__ == "__main__":
    exit_with(main)
