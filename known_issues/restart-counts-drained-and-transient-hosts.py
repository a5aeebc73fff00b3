"""`tensorkeel restart` loses every session, and exits with 0, if the other members are drained or
(--transient) transient.

Cause: `WholeCluster::next_step` checks only `step.len() < members.len()`, which counts drained and transient
members as hosts that "would keep the sessions". After narrowing a step to one host, it never looks at the
shards again, and `outlasts` passes a shard whose lone owner leaves. It passes if the command refuses. In the
control all three are plain hosts.
"""

# Seconds: 30
# Needs: nothing

import sys

import tensorkeel as tk
from operated_cluster import Cluster, rolling_restart
from scene import IS_CONTROL, NAMESPACE, block, exit_with


def main():
    transient = "--transient" in sys.argv
    with Cluster(1 if transient else 3) as c:
        if transient:
            for _ in range(2):
                c.add(*(() if IS_CONTROL else ("--transient",)))
        elif not IS_CONTROL:
            c[0].run("drain", "host-1", "host-2")
        for number in range(12):
            c[0].connect().cache(NAMESPACE).open(f"agent-{number}").append(
                [b"key-%d" % number], [block("agent", number)]
            )
        outcome = rolling_restart(c)
        cache, found = c[0].connect().cache(NAMESPACE), 0
        for number in range(12):
            try:
                with cache.read(f"agent-{number}") as blocks:
                    found += len(blocks)
            except tk.Miss:
                pass
    print(f"restart: {outcome}; {12 - found} of 12 sessions are gone")
    return int(found < 12)


if __name__ == "__main__":
    exit_with(main)
