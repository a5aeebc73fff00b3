"""A `free` removes what was put for its session (docs/semantics.md).

Steps: blocks are put for a session. While its shard is cut off, another host puts them again, and dies.
The session is then freed while the shards of those blocks stall, and meanwhile its name is opened again.
In the control it is not.

Exits 1 if some of the blocks stay, 0 if all go, and 2 if some stay in the control.
"""

# Seconds: 40

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import count

import tensorkeel as tk
from scene import BINARY, NAMESPACE, NoScene, exit_with, until, within

KEYS = [b"key-%d" % index for index in range(48)]
FREER, OWNER, STALLED, DYING = range(4)


def left(opens_again):
    options = {"metadata_members": 1, "binary": BINARY, "node_args": ["--spare-copies=never"]}
    with tk.LocalCluster(5, "64MiB", **options) as cluster:
        here, dying = (cluster.connect(host).cache(NAMESPACE) for host in (FREER, DYING))
        name = next(it for it in map("agent-{}".format, count()) if cluster.owner_of(NAMESPACE, it) == OWNER)

        def put(cache, key):
            cache.put([key], [b"private"], freed_with=(NAMESPACE, name), timeout=2)

        def put_again(key):
            with suppress(tk.Unavailable, tk.Unconfirmed):
                put(dying, key)

        def is_gone():
            try:
                return not here.home(name)
            except tk.Miss:
                return True

        def found():
            return sum(len(here.resolve([key])) for key in KEYS)

        here.open(name)
        for key in KEYS:
            put(here, key)
        with ThreadPoolExecutor(len(KEYS)) as pool:
            # So no shard changes hands.
            cluster.metadata.pause()
            cluster.isolate(OWNER)
            list(pool.map(put_again, KEYS))
            cluster.kill(DYING)
            cluster.heal()
            cluster.metadata.resume()
            cluster.restart(DYING)
            cluster.wait_ready()
            if cluster.owner_of(NAMESPACE, name) == STALLED or found() < len(KEYS):
                raise NoScene(
                    "the session's shard has moved to the host that is to stall, or blocks are lost"
                )

            cluster.metadata.pause()
            cluster.pause(STALLED)
            free = pool.submit(here.free, name, timeout=30)
            until("the session is freed", is_gone)
            if opens_again:
                here.open(name)
            cluster.resume(STALLED)
            cluster.metadata.resume()
            free.result()
        within(lambda: found() == 0, 5)
        return found()


def main():
    if left(opens_again=False):
        raise NoScene("some stay in the control too")
    blocks = left(opens_again=True)
    print(f"after a free that has succeeded, {blocks} of the {len(KEYS)} blocks that were put for it stay")
    return int(blocks > 0)


exit_with(main)
