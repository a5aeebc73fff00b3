"""Two engines with one `engine=` name store a block that neither wrote, until their other ranks connect.

Only rank 0 of one and rank 1 of the other have connected, and they put the same key.

Cause: the node sees exactly what it would of one engine. In the control the names differ.
"""

# Seconds: 5
# Needs: nothing

import contextlib
import multiprocessing

import tensorkeel as tk
from scene import (
    IS_CONTROL,
    NAMESPACE,
    exit_with,
    local_cluster,
    require,
)


def engine(socket, number, both):
    name = f"engine-{number}" if IS_CONTROL else "engine"
    cache = tk.connect(socket).cache(NAMESPACE, rank=number, ranks=2, engine=name)
    both.wait(60)
    with contextlib.suppress(tk.Error, ValueError):
        cache.put([b"key"], [f"of engine {number}".encode()], timeout=5)


def main():
    with local_cluster(1, "16MiB") as cluster:
        context = multiprocessing.get_context("spawn")
        both = context.Barrier(2)
        engines = [context.Process(target=engine, args=(cluster.socket(0), it, both)) for it in (0, 1)]
        for process in engines:
            process.start()
        for process in engines:
            process.join()
            require(process.exitcode == 0, "an engine failed")
        readers = [cluster.connect(0).cache(NAMESPACE, rank=it, ranks=2, engine="reader") for it in (0, 1)]
        parts = [bytes(block.data) for cache in readers for block in cache.resolve([b"key"])]
    print(f"the block has the parts {parts}")
    return int(len(set(parts)) > 1)


if __name__ == "__main__":
    exit_with(main)
