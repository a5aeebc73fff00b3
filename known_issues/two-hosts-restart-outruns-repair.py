"""On two hosts, a rolling restart misses what was written during it if copying that takes over 20 s.

docs/policies.md: "So a rolling restart, one host at a time, misses no block if the others have room."

Host 1 gets SIGTERM. Meanwhile a session is appended to on host 0, whose drives alone get it, and it is
evicted from memory. Host 1 starts again. As soon as the cluster is ready, host 0 gets SIGTERM, and waits 20
s for the copies. The drives are slow, so they need longer. Host 1 then lacks chunks of the session. The
control has few.
"""

# Seconds: 80

import tensorkeel as tk
from scene import BINARY, NAMESPACE, NoScene, append, disk, exit_with, push_out, terminate, until, written

MEMORY_MIB = 64


def run(blocks):
    options = {"memory": f"{MEMORY_MIB}MiB", "disk": "256MiB", "disk_rate": "1MB", "metadata_members": 1}
    with tk.LocalCluster(hosts=2, binary=BINARY, **options) as cluster:
        terminate(cluster, 1)
        session = cluster.connect(0).cache(NAMESPACE).open("agent")
        for index in range(blocks):
            append(session, "agent", [index])
            written(cluster, 0)
        push_out(cluster, 0, MEMORY_MIB)
        cluster.restart(1)
        cluster.wait_ready()
        until("host-1 has opened its drives", lambda: disk(cluster, 1)["capacity_bytes"])
        terminate(cluster, 0)
        return max(0, blocks - disk(cluster, 1)["fragments"])


def main():
    if run(blocks=4):
        raise NoScene("the control missed blocks")
    missed = run(blocks=32)
    print(f"{missed} of 32 blocks were on no running host during the second restart (none in the control)")
    return 1 if missed else 0


if __name__ == "__main__":
    exit_with(main)
