"""On full drives, a chunk in 3+2 whose group has another layout does not get its last fragment back.

Six hosts fill their drives with 3+2, and change to 4+2, for which there is no room. One loses its drive. Long
afterwards two others lose theirs, which both layouts outlast, and recent sessions are missed.

Cause: fragments do not record their parity, so `Target::parity_due` (crates/protocol/src/disk/reconcile.rs)
takes what is left for a whole 3+1. Cutting that anew is a move, which full drives refuse.
The control keeps 3+2.
"""

# Seconds: 60
# Needs: nothing

import shutil

from disk_cluster import Cluster, hosts
from keyed import readable, store
from scene import IS_CONTROL, KIB, exit_with, require

NAMES = [f"s{i}" for i in range(180)]


def restart(cluster, *wiped):
    require(not any(cluster.terminate(*cluster.flags)), "a node did not exit with 0")
    for host in wiped:
        shutil.rmtree(cluster.dir / host / "cache")
    cluster.start(*cluster.flags)
    cluster.ready()


def main():
    flags = ["--memory=8MiB", "--cache-disk=16MiB", "--repair-after=3s", "--cache-stripe=3+2"]
    with Cluster(hosts(6, *flags)) as cluster:
        for i, name in enumerate(NAMES):
            store(cluster.cache(f"n{i % 6}"), name, 4, 128 * KIB)
            cluster.written(f"n{i % 6}")
        for own in () if IS_CONTROL else cluster.flags.values():
            own[-1] = "--cache-stripe=4+2"
        restart(cluster, "n0")
        cluster.settled(15)
        recent = NAMES[-24:]
        fewest = min((cluster.holders(name) for name in recent), key=len)
        restart(cluster, *sorted(fewest - {"n0"})[:2])
        lost = sum(readable(cluster.cache("n0"), name) < 4 for name in recent)
    print(f"a recent session was on {len(fewest)} hosts, and losing two cost {lost} of {len(recent)}")
    return int(lost > 0)


if __name__ == "__main__":
    exit_with(main)
