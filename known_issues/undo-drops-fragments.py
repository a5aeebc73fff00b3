"""`tensorkeel drain --undo` in the middle of a drain erases fragments that no other host has taken.

docs/policies.md offers --undo for a drain that stalls or is not wanted after all, and docs/semantics.md
allows a miss only if every holder "has died, is silent [...] or has evicted them". Here no host stops, and
every drive is nearly empty.

Four long sessions are on disk only. Two hosts that hold fragments are drained, and that is undone a second
later. (If it is one host, the sessions silently lose their parity, and are missed at the next restart of
another.) The control lets the drains end first.
"""

# Seconds: 35

import time

import tensorkeel as tk
from scene import (
    BINARY,
    MIB,
    NAMESPACE,
    NoScene,
    append,
    exit_with,
    fragments,
    push_out,
    readable,
    until,
    written,
)

MEMORY_MIB, SESSIONS, BLOCKS, SIZE = 8, 4, 20, MIB // 4


def run(is_interrupted):
    options = {
        "memory": f"{MEMORY_MIB}MiB",
        "disk": "256MiB",
        "disk_rate": "6MB",
        "metadata_members": 1,
        "binary": BINARY,
    }
    with tk.LocalCluster(hosts=7, **options) as cluster:
        client, names = cluster.connect(0), [f"agent-{number}" for number in range(SESSIONS)]
        for name in names:
            session = client.cache(NAMESPACE).open(name)
            for index in range(BLOCKS):
                append(session, name, [index], SIZE)
            written(cluster, 0)
        push_out(cluster, 0, MEMORY_MIB)
        until("the filler is swept", lambda: sum(fragments(cluster, range(7))) == 4 * SESSIONS * BLOCKS)
        before = fragments(cluster, range(7))
        hosts = [f"host-{host}" for host in range(1, 7) if before[host]][:2]
        for host in hosts:
            client.drain(host)
        if is_interrupted:
            time.sleep(1)
        else:
            until("they are drained", lambda: all(client.remains(host)["drained"] for host in hosts), 60)
        for host in hosts:
            client.drain(host, undo=True)
        time.sleep(10)
        missed = SESSIONS * BLOCKS - sum(readable(cluster, 0, name) for name in names)
        print(
            f"  fragments on each host: {before} before, and {fragments(cluster, range(7))} after; {missed} "
            f"blocks missed"
        )
        return missed, sum(before) - sum(fragments(cluster, range(7)))


def main():
    if run(is_interrupted=False) != (0, 0):
        raise NoScene("the control lost fragments")
    missed, lost = run(is_interrupted=True)
    print(
        f"the undo erased {max(lost, 0)} fragments, and {missed} of {SESSIONS * BLOCKS} blocks were missed "
        f"(none in the control)"
    )
    return 1 if missed or lost > 0 else 0


if __name__ == "__main__":
    exit_with(main)
