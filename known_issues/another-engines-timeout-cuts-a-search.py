"""An engine's resolve by keys ends at the timeout of another engine, and misses blocks that exist.

Two engines of two ranks each, with names of their own, share a host, and resolve the same prompt at the same
moment. Fetching it takes a second. One has a timeout of 0.2 s, and the other the default of 30 s. The patient
one is answered after 0.2 s too, with the blocks missed and marked `shed`.

Likely cause: the `Subject` of `Searches::wait` in crates/node/src/ranks/searches.rs has the number of ranks
but not the engine, and `Searches::search` takes the earliest deadline. The leader's errors are shared too.

--control gives both engines the default timeout.
"""

# Seconds: 5
# Needs: nothing

import asyncio

import tensorkeel as tk
from keyed import blocks, keys
from scene import IS_CONTROL, NAMESPACE, exit_with
from tensorkeel import aio


async def resolve(socket, prompt):
    clients = {
        (rank, engine): await aio.connect(socket) for rank in range(2) for engine in ("hasty", "patient")
    }

    def call(rank, engine):
        cache = clients[rank, engine].cache(NAMESPACE, rank=rank, ranks=2, engine=engine, any_ranks=True)
        return cache.resolve(prompt, timeout=0.2 if engine == "hasty" and not IS_CONTROL else None)

    views = await asyncio.gather(*(call(*who) for who in clients), return_exceptions=True)
    return min(len(view) for (_, engine), view in zip(clients, views, strict=True) if engine == "patient")


def main():
    flags = ["--spare-copies", "never"]
    with tk.LocalCluster(3, "128MiB", link_rate="16MB", metadata_members=1, node_args=flags) as cluster:
        there, found = cluster.connect(0).cache(NAMESPACE), []
        for attempt in range(3):
            prompt = keys(f"prompt-{attempt}", 16)
            there.put(prompt, blocks(prompt))
            found.append(asyncio.run(resolve(cluster.socket(1), prompt)))
        print(f"in three attempts the engine with a timeout of 30 s got {found} of 16 blocks")
        return min(found) < 16


if __name__ == "__main__":
    exit_with(main)
