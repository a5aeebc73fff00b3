"""256 reads that wait for a shard which is down keep their connection from reading any other session.

An outage of one shard should fail only the calls about its own sessions. But a connection has 256 places for
reads, and a read keeps its place while it waits for the directory.

A shard's owner and etcd are paused. An engine reads a session of that shard, and then one of another shard
that is in its own host's memory. The same read on a second connection is the control.
"""

# Seconds: 20

import contextlib
import threading
import time

import tensorkeel as tk
from scene import NAMESPACE, append, exit_with

READS = 300


def main():
    with tk.LocalCluster(hosts=4) as cluster:
        owners = {f"s{index}": cluster.owner_of(NAMESPACE, f"s{index}") for index in range(100)}
        healthy = next(name for name, owner in owners.items() if owner == 0)
        lost, victim = next((name, owner) for name, owner in owners.items() if owner != 0)
        busy, control = (cluster.connect(0).cache(NAMESPACE) for _ in range(2))
        append(busy.open(healthy), healthy, [0])
        cluster.metadata.pause()
        cluster.pause(victim)

        def wait():
            with contextlib.suppress(tk.Error):
                busy.read(lost, timeout=10)

        threads = [threading.Thread(target=wait) for _ in range(READS)]
        for thread in threads:
            thread.start()
        time.sleep(1)
        control.read(healthy, timeout=3).release()
        try:
            busy.read(healthy, timeout=3).release()
        except tk.Unavailable as error:
            print(f"a session in local memory could not be read: {error}")
            return 1
        finally:
            for thread in threads:
                thread.join()
    return 0


if __name__ == "__main__":
    exit_with(main)
