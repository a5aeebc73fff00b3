"""A transient node that has no `cache_disk` of its own writes nothing to the other hosts' drives, and does
not say so.

Its sessions are then lost with it, and at a clean stop of the whole cluster, however long ago they were
appended. docs/turnover.md starts such a node as `tensorkeel node --transient`, and it keeps no fragment, so
nothing suggests a drive.

Cause, read: `choose_stripe` in crates/node/src/store/disk/mod.rs gives a chunk a stripe only if this node
`has_drives`. The stop in crates/node/src/assembly.rs also skips its last writes if `cache_disk` is unset. In
the control the transient node has a `cache_disk`, which it allocates and never uses.
"""

# Seconds: 15
# Needs: nothing

import time

from disk_cluster import Cluster
from keyed import block
from scene import IS_CONTROL, NoScene, exit_with

HOSTS = {f"h{i}": ["--memory=64MiB", "--cache-disk=64MiB"] for i in range(4)}
SPOT = {"spot": ["--memory=64MiB", "--transient"] + ["--cache-disk=64MiB"] * IS_CONTROL}
KEYS = [b"key-%d" % i for i in range(40)]


def main():
    with Cluster(HOSTS | SPOT, len(HOSTS)) as cluster:
        time.sleep(3)
        cluster.cache("spot").open("agent").append(KEYS, [block(key, 100_000) for key in KEYS])
        time.sleep(10)
        fragments = sum(cluster.status(host)["disk"]["fragments"] for host in HOSTS)
        if any(cluster.terminate(*SPOT, *HOSTS)):
            raise NoScene("a node did not exit with 0")
        cluster.start(*HOSTS, *SPOT)
        cluster.ready()
        missed = cluster.cache("h0").read("agent").missed
    print(
        f"10 s after the append the drives had {fragments} fragments; "
        f"after a clean stop {missed} of {len(KEYS)} blocks were missed"
    )
    return int(missed > 0)


if __name__ == "__main__":
    exit_with(main)
