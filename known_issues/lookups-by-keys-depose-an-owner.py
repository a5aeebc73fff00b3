"""Ordinary lookups by keys keep a healthy node from renewing its leases, and its shards are taken over.

docs/runbook.md puts takeovers down to "swapping, a limit on processors or a lossy link", and
docs/semantics.md lets a key be stored again, and bytes be missed, only if their holder is silent. Here the
only load is a burst of first turns.

1. Host 0 has 3,000 sessions that each wrote their own copy of one prompt of 1,024 blocks.
2. 64 new conversations with that prompt ask host 1 for its length at once.
3. Each must be told 1,024, and no shard may change hands.
The control has the same sessions under prompts of their own.
"""

# Seconds: 30

import sys
import time
from concurrent.futures import ThreadPoolExecutor

import tensorkeel as tk

SESSIONS, BLOCKS, CALLERS = 3000, 1024, 64


def trial(shared):
    with tk.LocalCluster(
        hosts=3, memory="512MiB", metadata_members=1, node_args=["--spare-copies=never"]
    ) as cluster:
        clients = [cluster.connect(host) for host in range(3)]
        home, other = (client.cache("m") for client in clients[:2])
        for it in range(SESSIONS):
            keys = [b"%d-%d" % (0 if shared else it, i) for i in range(BLOCKS)]
            home.open(str(it)).append(keys, [it.to_bytes(4, "little")] * BLOCKS)
        time.sleep(1)
        before = sum(client.status()["takeovers"] for client in clients)
        with ThreadPoolExecutor(CALLERS) as pool:
            lens = list(pool.map(lambda it: other.prefix_len([*keys, b"new-%d" % it]), range(CALLERS)))
        time.sleep(2)
        takeovers = sum(client.status()["takeovers"] for client in clients) - before
        short = sum(it != BLOCKS for it in lens)
        print(
            f"{'one prompt' if shared else 'own prompts'}: {takeovers} takeovers; {short} of {CALLERS} "
            f"calls missed the prompt"
        )
        return takeovers or short


if trial(shared=False):
    print("could not set the scene: the control failed")
    sys.exit(2)
sys.exit(1 if trial(shared=True) else 0)
