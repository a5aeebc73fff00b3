"""A drain leaves two fragments of a stripe on one host for good, so a later rolling restart misses blocks.

docs/policies.md: "So a rolling restart, one host at a time, misses no block if the others have room."
docs/disks.md: "It is striped over four hosts, three for data and one for parity. So it outlasts any one
host."

Sessions are on disk only. Holders are drained and then take part again. Five seconds later the host with the
most fragments gets SIGTERM, and the sessions are read.
  - alone, of four hosts: there is no fifth, so each fragment goes to a host that has a sibling, and never
    comes back;
  - together, of eight: both holders pick the same stand-in, although four hosts have no fragment;
  - in turn, of five: two are drained twice. The first time each is killed once it is drained, finds again
    what it had yet to erase, and so passes for a holder.
The control makes those four drains on eight hosts, and kills none.
"""

# Seconds: 70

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

MEMORY_MIB, SESSIONS, BLOCKS = 8, 16, 2


def run(hosts, how):
    options = {
        "memory": f"{MEMORY_MIB}MiB",
        "disk": "256MiB",
        "disk_rate": "20MB",
        "metadata_members": 1,
        "binary": BINARY,
    }
    with tk.LocalCluster(hosts=hosts, **options) as cluster:
        client, names = cluster.connect(0), [f"agent-{number}" for number in range(SESSIONS)]
        for name in names:
            append(client.cache(NAMESPACE).open(name), name, range(BLOCKS))
            written(cluster, 0)
        push_out(cluster, 0, MEMORY_MIB)
        until("the filler is swept", lambda: sum(fragments(cluster, range(hosts))) == 4 * SESSIONS)
        first, second = [host for host in range(1, hosts) if disk(cluster, host)["fragments"]][:2]
        groups = {"alone": [[first]], "together": [[first, second]]}.get(how, [[first], [second]] * 2)
        for number, group in enumerate(groups):
            for host in group:
                client.drain(f"host-{host}")
            until("it is drained", lambda: all(client.remains(f"host-{host}")["drained"] for host in group))  # noqa: B023
            is_killed = how == "in turn" and number < 2
            if is_killed:
                cluster.kill(*group)
            for host in group:
                client.drain(f"host-{host}", undo=True)
            if is_killed:
                cluster.restart(*group)
            cluster.wait_ready()
        time.sleep(5)
        counts = fragments(cluster, range(hosts))
        fullest = counts.index(max(counts))
        terminate(cluster, fullest)
        missed = SESSIONS * BLOCKS - sum(
            readable(cluster, first if fullest != first else 0, name) for name in names
        )
        print(
            f"  {how}: fragments on each host {counts}; {missed} blocks missed while host-{fullest} is away"
        )
        return missed


def main():
    if run(8, "control"):
        raise NoScene("the control missed blocks")
    missed = {how: run(hosts, how) for hosts, how in [(4, "alone"), (8, "together"), (5, "in turn")]}
    print(
        f"of {SESSIONS * BLOCKS} blocks, missed during one SIGTERM after the drains: {missed} (none in the "
        f"control)"
    )
    return 1 if any(missed.values()) else 0


if __name__ == "__main__":
    exit_with(main)
