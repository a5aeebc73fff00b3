"""The takeover of a shard with a million sessions makes healthy hosts lose their shards too.

docs/concepts.md: the failure of an owner costs its shards' callers a wait of up to half a second. But a node
stages a shard in one go, and sweeps it in one go, which outlasts the leases of its other shards.

Four hosts have a million empty sessions, all in the first shard. Its owner is killed. Only that host's shards
should be taken over. In the control there are a thousand sessions. It has been shown with an unoptimised
build on a busy machine.
"""

# Seconds: 180

import asyncio
import contextlib
import itertools
import time
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context

import tensorkeel as tk
from scene import NoScene, exit_with, until
from tensorkeel import aio

SESSIONS, HOSTS, WRITERS = 1_000_000, 4, 8
MASK = (1 << 64) - 1
# What XXH3 mixes into a short input, if its seed is the hash of the namespace "m".
FLIP = 0xBA72ED2E84607DA6


def slot(number):
    """`Slot::of` for a name of eight digits. To ask the cluster would take hours."""
    name = b"%08d" % number
    h = int.from_bytes(name[4:] + name[:4], "little") ^ FLIP
    h ^= (h << 49 | h >> 15) & MASK ^ (h << 24 | h >> 40) & MASK
    h = h * 0x9FB21C651E98DF25 & MASK
    h = (h ^ (h >> 35) + 8) * 0x9FB21C651E98DF25 & MASK
    return (h ^ h >> 28) >> 32


def names(first, count):
    numbers = (it for it in itertools.count(first, WRITERS) if slot(it) < (1 << 32) // (4 * HOSTS))
    return (f"{it:08}" for it in itertools.islice(numbers, count))


def fill(socket, first, count):
    async def open_each(cache, left):
        for name in left:
            with contextlib.suppress(tk.Unavailable, tk.Unconfirmed):
                await cache.open(name)

    async def open_all():
        cache, left = (await aio.connect(socket)).cache("m"), names(first, count)
        await asyncio.gather(*(open_each(cache, left) for _ in range(64)))

    asyncio.run(open_all())


def needless_takeovers(sessions):
    with tk.LocalCluster(HOSTS, "64MiB", metadata_members=1, node_args=["--spare-copies=never"]) as cluster:
        cluster.connect(0).switch_policy("shards", False)  # So that the shard is not split.
        sample = list(names(0, 20))
        if len({cluster.owner_of("m", name) for name in sample}) > 1:
            raise NoScene("the names are not of one shard")
        with ProcessPoolExecutor(WRITERS, get_context("spawn")) as pool:
            sockets = [cluster.socket(writer % HOSTS) for writer in range(WRITERS)]
            list(pool.map(fill, sockets, range(WRITERS), [sessions // WRITERS] * WRITERS))
        cluster.wait_ready(timeout=120)
        victim = cluster.owner_of("m", sample[0])
        others = [cluster.connect(host) for host in range(HOSTS) if host != victim]

        def takeovers():
            return sum(it.status()["takeovers"] for it in others)

        def answers():
            with contextlib.suppress(tk.Unavailable):
                return others[0].cache("m").home(sample[0])

        expected = takeovers() + cluster.connect(victim).status()["owned_shards"]
        cluster.kill(victim)
        began = time.monotonic()
        with contextlib.suppress(NoScene):
            until("the shard answers", answers, 60)
        took = time.monotonic() - began
        time.sleep(2)
        needless = takeovers() - expected
        print(
            f"with {sessions} sessions: waited {took:.1f} s for the shard, and {needless} takeovers too many"
        )
        return needless


def main():
    if needless_takeovers(1000) > 0:
        raise NoScene("the control had needless takeovers too")
    return int(needless_takeovers(SESSIONS) > 0)


if __name__ == "__main__":
    exit_with(main)
