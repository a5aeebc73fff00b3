"""Blocks must not be missed while the host that has them is alive, answers, and has evicted nothing.

docs/semantics.md: the bytes "are missed when every node that had them has died, is silent ..., or has evicted
them"; a fetch limit "deletes no copy".

A session is written on host 0. It is then opened on several other hosts in turn, each with a fetch limit that
sheds all of it. At last it is opened and resolved without a limit, and then moved. With 7 such hosts that
works, and with 9 it must too.
"""

# Seconds: 5

import os
import sys
import time

import tensorkeel as tk


def outcome(cluster: tk.LocalCluster, name: str, hops: int) -> tuple[int, str]:
    caches = [cluster.connect(host).cache("m") for host in range(11)]
    caches[0].open(name).append(
        [b"%s-%d" % (name.encode(), i) for i in range(4)], [os.urandom(2 << 20) for _ in range(4)]
    )
    for cache in caches[1 : 1 + hops]:
        with cache.with_fetch_limit(tk.FetchLimit(0)).open(name).resolve() as blocks:
            if len(blocks):
                print("the fetch was not shed")
                sys.exit(2)
    time.sleep(1)
    with caches[10].open(name).resolve() as blocks:
        missed = blocks.missed
    try:
        caches[10].move(name, "host-10")
        return missed, "moved"
    except tk.Miss as error:
        return missed, f"Miss({error})"


def main() -> int:
    options = {"link_rate": "100MB", "metadata_members": 1, "node_args": ["--spare-copies=never"]}
    with tk.LocalCluster(hosts=11, memory="64MiB", **options) as cluster:
        if outcome(cluster, "control", 7) != (0, "moved"):
            print("the control missed blocks")
            return 2
        missed, move = outcome(cluster, "agent", 9)
        status = cluster.connect(0).status()
        print(
            f"{missed} of 4 blocks missed, move: {move}; host 0 holds {status['blocks']} blocks and evicted "
            f"{status['evicted_bytes']} bytes"
        )
        return 1 if missed else 0


sys.exit(main())
