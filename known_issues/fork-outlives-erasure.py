"""A fork on a node that an erasure does not reach in time brings the tenant's erased blocks back, for good
and on all hosts.

One node is paused, and an engine there forks a session, naming its versions. `tensorkeel tenants erase`
succeeds, and says that this node will erase when it returns. It returns, and commits the fork instead. Every
host then serves the earlier blocks, confirmed and not `stale`, and the directory lists them like any new
session. It was seen with plain forks too, as a partition healed during the command. That erasure
named no node at all.

Cause, read: `Tenants::erase` in crates/node/src/steering/tenants/erasure.rs goes on without nodes that are
silent at `Adopt`. Only the calling node refuses writes (`Tenants::admit`), and shards take a record from one
that has not heard. `follow_erasures` then only asks the directory, which lists the fork. The answers to
`Purge` also replace the list of the silent nodes, and nothing is listed again after it. In the control the
node is not paused.
"""

# Seconds: 25
# Needs: nothing

import contextlib
import subprocess
import threading
import time

import tensorkeel as tk
from scene import BINARY, IS_CONTROL, NAMESPACE, exit_with

SECRET, AWAY = b"the tenant's prompt" * 100, 3


def main():
    with tk.LocalCluster(4, "64MiB", disk="32MiB", metadata_members=1, binary=BINARY) as cluster:
        caches = [cluster.connect(host).cache(NAMESPACE, tenant="acme") for host in range(4)]
        versions = caches[AWAY].open("parent").append([b"key"], [SECRET])

        def fork():
            with contextlib.suppress(tk.Error):
                caches[AWAY].fork("parent", "child", versions=versions)

        cluster.pause(AWAY) if not IS_CONTROL else None
        (engine := threading.Thread(target=fork)).start()
        time.sleep(2)
        command = [BINARY, "tenants", "erase", "acme", "--socket", cluster.socket(0)]
        print(" ", *subprocess.run(command, check=True, capture_output=True, text=True).stdout.splitlines())
        cluster.resume(AWAY) if not IS_CONTROL else None
        engine.join()
        time.sleep(15)
        answers = [cache.resolve([b"key"]) for cache in caches[:AWAY]]
        serving = sum(len(it) == 1 and it[0].data == SECRET and not it.stale for it in answers)
    print(
        "15 s after the erasure, "
        f"{serving} of the 3 hosts that it had reached served the tenant's earlier block"
    )
    return int(serving > 0)


if __name__ == "__main__":
    exit_with(main)
