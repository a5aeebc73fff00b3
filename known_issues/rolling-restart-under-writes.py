"""On four hosts, a rolling restart misses what was written while the host before was away.

docs/policies.md: "So a rolling restart, one host at a time, misses no block if the others have room."

Host 1 gets SIGTERM. Meanwhile a session is appended to on host 0, so its first chunks get three of their four
fragments, and it is evicted from memory. Host 1 starts again. As soon as the cluster is ready, which is all
that docs/runbook.md asks to wait for, host 2 gets SIGTERM, and the session is read. The drives are slow, so
that making the fourth fragments takes a few seconds. The control waits for that.
"""

# Seconds: 25

import time

import tensorkeel as tk
from scene import BINARY, NAMESPACE, NoScene, append, exit_with, push_out, readable, terminate, written

MEMORY_MIB, BLOCKS = 16, 8


def run(pause):
    options = {
        "memory": f"{MEMORY_MIB}MiB",
        "disk": "256MiB",
        "disk_rate": "2MB",
        "metadata_members": 1,
        "binary": BINARY,
    }
    with tk.LocalCluster(hosts=4, **options) as cluster:
        terminate(cluster, 1)
        append(cluster.connect(0).cache(NAMESPACE).open("agent"), "agent", range(BLOCKS))
        written(cluster, 0)
        push_out(cluster, 0, MEMORY_MIB)
        cluster.restart(1)
        cluster.wait_ready()
        time.sleep(pause)
        terminate(cluster, 2)
        return BLOCKS - readable(cluster, 0, "agent")


def main():
    if run(pause=12):
        raise NoScene("the control missed blocks")
    missed = run(pause=0)
    print(f"{missed} of {BLOCKS} blocks were missed during the second restart (none in the control)")
    return 1 if missed else 0


if __name__ == "__main__":
    exit_with(main)
