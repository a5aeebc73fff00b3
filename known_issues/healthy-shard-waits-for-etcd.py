"""With every node healthy, an outage of etcd can stop a shard's sessions for as long as it lasts.

docs/semantics.md, "Without etcd": "everything about sessions goes on: opens, appends, frees, remote resolves
and moves", and shards are unavailable only "if an owner fails during that time". docs/concepts.md: a turn
sees "Nothing, unless an owner fails".

A host is drained, and etcd is paused a few milliseconds later, so that it may stop between a shard's seal and
its swap. Two seconds into the outage, sessions of all shards are read on their home. Each try waits a little
longer before the pause.
"""

# Seconds: 80
# Needs: nothing

import os
import signal
import sys
import time
from pathlib import Path

import tensorkeel as tk

NS = "m@1/bf16/tp0"


def etcd_pid(cluster):
    for process in Path("/proc").glob("[0-9]*"):
        try:
            words = (process / "cmdline").read_text().split("\0")
        except OSError:
            continue
        if words[0].endswith("etcd") and any(str(cluster.dir) in word for word in words):
            return int(process.name)


def main():
    with tk.LocalCluster(hosts=4, memory="64MiB", metadata_members=1) as cluster:
        client, etcd = cluster.connect(3), etcd_pid(cluster)
        cache, names = client.cache(NS), list(map(str, range(48)))
        for name in names:
            cache.open(name).append([name.encode()], [b"block"])
        for attempt in range(25):
            host = f"host-{attempt % 3}"
            client.drain(host)
            time.sleep(0.005 * attempt + 0.01)
            os.kill(etcd, signal.SIGSTOP)
            time.sleep(1)
            stalled = [name for name in names if cache.read(name, timeout=0.1).stale]
            if stalled:
                time.sleep(10)
                try:
                    cache.open(stalled[0])
                except tk.Error as error:
                    print(
                        f"try {attempt + 1}: no node has failed, "
                        f"and 11 s into the outage an open gives {error!r}"
                    )
                    sys.exit(1)
            os.kill(etcd, signal.SIGCONT)
            client.drain(host, undo=True)
            time.sleep(2)
    print("no shard stalled in 25 outages")


if __name__ == "__main__":
    main()
