"""A tenant with a quota of 8 MiB evicts the sessions of another tenant, by appending to several sessions at
once.

The host has 64 MiB, and the two quotas are 40 and 8 MiB, so they fit. The first tenant has 32 MiB in eight
idle sessions. The second appends 4 MiB to each of sixteen sessions together, as an engine does with a batch.
It ends with its 8 MiB, and the first tenant has lost seven or eight sessions. A namespace's quota is passed
alike.

Cause (read; the control shows that only the overlap matters): `Engine::set_aside` in
crates/node/src/engines/engine.rs calls `Memory::allow` and drops the `Allowance` at once. So a reservation
counts against no quota until it is sealed. Each of the calls passes alone, and together they take all of the
memory.

--control makes the same appends one after the other.
"""

# Seconds: 5
# Needs: nothing

import asyncio
import contextlib
import time

import tensorkeel as tk
from keyed import blocks, count, keys
from scene import IS_CONTROL, MIB, NAMESPACE, exit_with, output_of, require
from tensorkeel import aio

NAMES = [f"idle-{number}" for number in range(8)]


async def batch(socket):
    cache, data = (await aio.connect(socket)).cache(NAMESPACE, tenant="busy"), blocks(keys("busy", 4))
    sessions = [await cache.open(f"busy-{number}") for number in range(16)]
    at_once = asyncio.Semaphore(1 if IS_CONTROL else len(sessions))

    async def append(session):
        async with at_once:
            with contextlib.suppress(tk.Full):
                await session.append(keys(session.name, 4), data)

    await asyncio.gather(*map(append, sessions))


def main():
    with tk.LocalCluster(1, "64MiB", metadata_members=1) as cluster:
        client = cluster.connect(0)
        cache = client.cache(NAMESPACE, tenant="quiet")
        output_of(cluster, "tenants", "quota", "quiet", "--memory", "40MiB")
        output_of(cluster, "tenants", "quota", "busy", "--memory", "8MiB")
        time.sleep(3)

        def found():
            return sum(count(cache.resolve(keys(name, 4))) for name in NAMES)

        for name in NAMES:
            cache.open(name).append(keys(name, 4), blocks(keys(name, 4)))
        require(found() == 32, "the quiet tenant lacks blocks already")
        asyncio.run(batch(cluster.socket(0)))
        held = {it["tenant"]: it["memory_bytes"] // MIB for it in client.tenants()}
        require(held["busy"] <= 8, "the quota is not in force")
        print(f"the quiet tenant has {found()} of its 32 blocks left; MiB held: {held}")
        return found() < 32


if __name__ == "__main__":
    exit_with(main)
