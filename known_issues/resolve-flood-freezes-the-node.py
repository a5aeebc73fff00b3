"""One engine has 20,000 resolves of a session of 2,000 chunks wait for its last blocks, which then arrive.

All end in one turn of the control thread, so the node is taken for dead. The control makes one resolve.
"""

# Seconds: 40

import asyncio
import sys

import tensorkeel as tk
import tensorkeel.aio


async def takeovers(calls: int) -> int:
    with tk.LocalCluster(
        hosts=3, memory="64MiB", metadata_members=1, node_args=["--spare-copies=never"], link_rate="4MB"
    ) as cluster:
        clients = [cluster.connect(host) for host in range(3)]
        session = clients[1].cache("n").open("s")
        for index in range(2000):
            session.append([b"%d" % index], [b"x" * 64])
        session.append([b"last-%d" % index for index in range(16)], [bytes(1 << 20)] * 16)
        here = await (await tensorkeel.aio.connect(cluster.socket(0))).cache("n").open("s")

        async def resolve() -> None:
            (await here.resolve()).release()

        results = await asyncio.gather(*(resolve() for _ in range(calls)), return_exceptions=True)
        await asyncio.sleep(2)
        count = sum(client.status()["takeovers"] for client in clients)
        print(f"{calls} resolves: {sum(map(bool, results))} failed, {count} takeovers", flush=True)
        return count


if asyncio.run(takeovers(1)):
    sys.exit(2)
sys.exit(1 if asyncio.run(takeovers(20_000)) else 0)
