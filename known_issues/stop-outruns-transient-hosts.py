"""At a stop of the whole cluster, the hosts with drives exit without waiting for the transient ones to write.

All nodes get SIGTERM within 0.3 s, the transient one last, and all exit with 0. What it had yet to write is
lost: every hybrid's state, however old, and the blocks of its last moments. An ordinary node whose signal is
as late loses nothing.

Cause, read: `Shutdown::unmarked` in crates/node/src/steering/shutdown.rs leaves transient members out, so
`await_other_signals` ends once the others have their marks, and they are gone within 0.1 s.
`Disks::close_after` counts on "holders that stop at the same time are still there at first", and a transient
node has no drive to fall back on. In the control the node is not transient.
"""

# Seconds: 15
# Needs: nothing

import time

from disk_cluster import Cluster
from keyed import block
from scene import IS_CONTROL, NoScene, exit_with

FLAGS = ["--memory=64MiB", "--cache-disk=64MiB"]
HOSTS = {f"h{i}": FLAGS for i in range(4)}
LAST = {"last": FLAGS + ["--transient"] * (not IS_CONTROL)}
NAMES = [f"agent-{i}" for i in range(10)]


def main():
    with Cluster(HOSTS | LAST, len(HOSTS)) as cluster:
        time.sleep(3)
        cache = cluster.cache("last")
        for name in NAMES:
            keys = [f"{name}/{i}".encode() for i in range(4)]
            cache.turn(name).append(keys, [block(key, 100_000) for key in keys], at=0, state=1)
        time.sleep(5)
        for host in HOSTS:
            cluster.process[host].terminate()
        time.sleep(0.3)
        if any(cluster.terminate(*LAST) + [cluster.process[host].wait(60) for host in HOSTS]):
            raise NoScene("a node did not exit with 0")
        cluster.start(*HOSTS, *LAST)
        cluster.ready()
        cache = cluster.cache("h0")
        short = sum(cache.read(name).missed > 0 for name in NAMES)
    print(f"after a clean stop, {short} of {len(NAMES)} sessions had lost their state")
    return int(short > 0)


if __name__ == "__main__":
    exit_with(main)
