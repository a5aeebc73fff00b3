"""A resolve by keys reports blocks as missed that are intact on a running host, because local memory is
pinned for a moment.

docs/semantics.md: the bytes "are missed when every node that had them has died, is silent for half a second
..., or has evicted them", and otherwise only by a fetch limit. docs/overload.md: a resolve by keys "waits
likewise before it fetches". An engine that is told of a miss recomputes the blocks and puts them, which takes
as much memory and stores nothing.

1. Host 0 has 16 MiB under some keys. On host 1, views by keys pin all but 4 MiB, and are released after five
   seconds.
2. Host 1 asks for the 16 MiB meanwhile, with the default timeout of 30 s. It may wait, or get `Full`, but not
   miss.
The control does the same with sessions.
"""

# Seconds: 15

import os
import sys
import threading

import tensorkeel as tk

BLOCK = os.urandom(256 << 10)


def outcome(by_keys):
    with tk.LocalCluster(
        hosts=2, memory="64MiB", metadata_members=1, node_args=["--spare-copies=never"]
    ) as cluster:
        there, here = (cluster.connect(host).cache("m") for host in (0, 1))
        keys = {name: [f"{name}-{i}".encode() for i in range(48)] for name in "abcde"}
        keys["wanted"] = [b"wanted-%d" % i for i in range(64)]

        def store(cache, name):
            (cache.put if by_keys else cache.open(name).append)(keys[name], [BLOCK] * len(keys[name]))

        def look(name):
            return here.resolve(keys[name]) if by_keys else here.read(name)

        store(there, "wanted")
        views = []
        for name in "abcde":
            store(here, name)
            views.append(look(name))
        timer = threading.Timer(5, lambda: [view.release() for view in views])
        timer.start()
        try:
            missed = look("wanted").missed
            said = f"{missed} of 64 blocks are missed"
        except tk.Full:
            missed, said = 0, "Full"
        timer.join()
        print(
            f"{'by keys' if by_keys else 'sessions'}: {said}; once the views are gone, "
            f"{look('wanted').missed} are"
        )
        return missed


if outcome(by_keys=False):
    print("could not set the scene: the control missed blocks")
    sys.exit(2)
sys.exit(1 if outcome(by_keys=True) else 0)
