"""One resolve, within every documented limit, freezes a node for seconds, and its shards are taken over.

docs/security.md bounds what a greedy engine can do to its node, and docs/promises.md says that every call
ends by its timeout.

1. 19,000 puts each have a key of their own, and then one key that all share.
2. An engine resolves that key, 32,768 times over, with a timeout of 1 s.
3. Meanwhile another engine of that node makes trivial calls. None may take a second, and no shard may change
   hands.
The control has only one put with that key.
"""

# Seconds: 75

import contextlib
import sys
import threading
import time

import tensorkeel as tk


def trial(puts):
    with tk.LocalCluster(
        hosts=3, memory="64MiB", metadata_members=1, node_args=["--spare-copies=never"]
    ) as cluster:
        clients = [cluster.connect(host) for host in range(3)]
        cache = cluster.connect(0).cache("m")
        for it in range(puts):
            cache.put([b"own-%d" % it, b"shared"], [b"x", b"y"])

        def resolve():
            with contextlib.suppress(tk.Error):
                cache.resolve([b"shared"] * 32768, timeout=1)

        caller, longest, end = threading.Thread(target=resolve), 0, time.monotonic() + 2
        caller.start()
        while time.monotonic() < end:
            began = time.monotonic()
            with contextlib.suppress(tk.Error):
                clients[0].status(timeout=60)
            longest = max(longest, time.monotonic() - began)
            time.sleep(0.01)
        caller.join()
        takeovers = sum(client.status()["takeovers"] for client in clients[1:])
        print(f"{puts} puts with the key: the node stood still for {longest:.1f} s; {takeovers} takeovers")
        return longest > 1 or takeovers


if trial(1):
    print("could not set the scene: the control failed")
    sys.exit(2)
sys.exit(1 if trial(19_000) else 0)
