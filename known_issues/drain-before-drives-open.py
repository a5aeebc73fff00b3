"""A node that is still reading its drives after a restart says that it is drained, with all of its fragments
on them.

docs/semantics.md: "Once `tensorkeel drain` has returned, stopping that node costs no miss."

Sessions are on disk only. Two holders restart, are drained as soon as they answer, and are stopped. The
drives are slow, so that opening them takes a few seconds, as it does with terabytes. The control waits until
they are open.
"""

# Seconds: 20

import tensorkeel as tk
from scene import (
    BINARY,
    NAMESPACE,
    NoScene,
    append,
    disk,
    drain,
    exit_with,
    fragments,
    push_out,
    readable,
    until,
    written,
)

MEMORY_MIB, SESSIONS, BLOCKS = 8, 4, 2


def run(waits):
    options = {
        "memory": f"{MEMORY_MIB}MiB",
        "disk": "256MiB",
        "disk_rate": "1MB",
        "metadata_members": 1,
        "binary": BINARY,
    }
    with tk.LocalCluster(hosts=6, **options) as cluster:
        client, names = cluster.connect(0), [f"agent-{number}" for number in range(SESSIONS)]
        for name in names:
            append(client.cache(NAMESPACE).open(name), name, range(BLOCKS), 1 << 17)
        written(cluster, 0)
        push_out(cluster, 0, MEMORY_MIB)
        until("the filler is swept", lambda: sum(fragments(cluster, range(6))) == 4 * SESSIONS)
        holders = [host for host in range(1, 6) if disk(cluster, host)["fragments"]][:2]
        for host in holders:
            cluster.restart(host)
            cluster.wait_ready()
            if waits:
                until("its drives are open", lambda: disk(cluster, host)["capacity_bytes"])  # noqa: B023
            if not drain(cluster, host, 0):
                raise NoScene("the drain failed")
            cluster.kill(host)
        return SESSIONS * BLOCKS - sum(readable(cluster, 0, name) for name in names)


def main():
    if run(waits=True):
        raise NoScene("the control missed blocks")
    missed = run(waits=False)
    print(f"{missed} of {SESSIONS * BLOCKS} blocks were missed after the drains (none in the control)")
    return 1 if missed else 0


if __name__ == "__main__":
    exit_with(main)
