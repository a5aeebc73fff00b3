"""Blocks that were put for a session outlast its free if they have no link yet and the name is opened again.

docs/promises.md: "What was freed or truncated does not come back". A `free` removes what was put for its
session (docs/semantics.md).

Steps: while a session's shard is cut off, a host without a copy of the session puts blocks for it. Another
host reads them, and the first one dies. As soon as the shard is back, the session is freed and its name
opened again. In the control it is not.

Exits 1 if blocks are then served unmarked, 0 if none is, and 2 if some are in the control.
"""

# Seconds: 40

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import count

import tensorkeel as tk
from scene import BINARY, NAMESPACE, NoScene, exit_with

KEYS = [b"key-%d" % index for index in range(24)]
READER, OWNER, DYING = range(3)


def served(opens_again):
    options = {"metadata_members": 1, "binary": BINARY, "node_args": ["--spare-copies=never"]}
    with tk.LocalCluster(5, "64MiB", **options) as cluster:
        reader, owner, dying = (cluster.connect(host).cache(NAMESPACE) for host in (READER, OWNER, DYING))
        name = next(it for it in map("agent-{}".format, count()) if cluster.owner_of(NAMESPACE, it) == OWNER)

        def put_and_read(key):
            with suppress(tk.Unavailable, tk.Unconfirmed):
                dying.put([key], [b"private"], freed_with=(NAMESPACE, name), timeout=4)
                return len(reader.resolve([key], timeout=4))

        def is_served(key):
            with reader.resolve([key]) as blocks:
                return len(blocks) > 0 and not blocks.stale

        owner.open(name)
        # So no shard changes hands.
        cluster.metadata.pause()
        cluster.isolate(OWNER)
        with ThreadPoolExecutor(len(KEYS)) as pool:
            if not any(list(pool.map(put_and_read, KEYS))):
                raise NoScene("no put has succeeded")
        cluster.kill(DYING)
        cluster.heal()
        owner.free(name)
        if opens_again:
            owner.open(name)
        cluster.metadata.resume()
        time.sleep(10)
        return sum(map(is_served, KEYS))


def main():
    if served(opens_again=False):
        raise NoScene("some are served in the control too")
    blocks = served(opens_again=True)
    print(f"after a free that has succeeded, {blocks} blocks that were put for it are served, and not stale")
    return int(blocks > 0)


exit_with(main)
