"""Lost fragments are never made again if the repairing holder restarts, or if their host died while it was
draining.

docs/disks.md: "Lost fragments are made again once their host has been stopped for `repair_after` (30 s), has
been silent for a sixth of that (5 s), or is back without them." docs/policies.md: a rolling restart misses no
block.

Sessions are on disk only. The drives are slow, so that a repair or a drain takes a few seconds, as terabytes
take minutes.
  - restarted: a holder comes back with empty drives, and the holder of the first fragments gets SIGTERM and
    starts again;
  - draining: a holder is being drained, and dies;
  - control: a holder dies. The cluster is left alone for 30 s, or until it has all fragments again. Then a
    third holder gets SIGTERM, and the sessions are read.
"""

# Seconds: 110

import time

import tensorkeel as tk
from scene import (
    BINARY,
    NAMESPACE,
    NoScene,
    append,
    disk,
    exit_with,
    fragments,
    push_out,
    readable,
    terminate,
    until,
    written,
)

MEMORY_MIB, SESSIONS, BLOCKS = 8, 20, 2


def run(case):
    options = {
        "memory": f"{MEMORY_MIB}MiB",
        "disk": "256MiB",
        "disk_rate": "4MB",
        "metadata_members": 1,
        "binary": BINARY,
    }
    with tk.LocalCluster(hosts=6, node_args=["--repair-after=12s"], **options) as cluster:
        names, hosts = [f"agent-{number}" for number in range(SESSIONS)], list(range(6))
        for name in names:
            append(cluster.connect(0).cache(NAMESPACE).open(name), name, range(BLOCKS))
            written(cluster, 0)
        push_out(cluster, 0, MEMORY_MIB)
        until("the filler is swept", lambda: sum(fragments(cluster, hosts)) == 4 * SESSIONS)
        lost, third = [host for host in range(1, 6) if disk(cluster, host)["fragments"]][:2]
        if case == "restarted":
            cluster.restart(lost, wipe=True)
            cluster.wait_ready()
            terminate(cluster, 0)
            cluster.restart(0)
        else:
            if case == "draining":
                cluster.connect(0).drain(f"host-{lost}")
                time.sleep(1)
            cluster.kill(lost)
            hosts.remove(lost)
        end = time.monotonic() + 30
        while sum(fragments(cluster, hosts)) < 4 * SESSIONS and time.monotonic() < end:
            time.sleep(0.5)
        count = sum(fragments(cluster, hosts))
        terminate(cluster, third)
        missed = SESSIONS * BLOCKS - sum(readable(cluster, 0, name) for name in names)
        print(
            f"  {case}: {count} of {4 * SESSIONS} fragments; {missed} blocks missed while host-{third} is "
            f"away"
        )
        return missed


def main():
    if run("control"):
        raise NoScene("the control missed blocks")
    missed = {case: run(case) for case in ["restarted", "draining"]}
    print(
        f"of {SESSIONS * BLOCKS} blocks, missed at a SIGTERM 30 s after the loss: {missed} (none in the "
        f"control)"
    )
    return 1 if any(missed.values()) else 0


if __name__ == "__main__":
    exit_with(main)
