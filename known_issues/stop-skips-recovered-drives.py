"""A clean stop loses acknowledged blocks although all drives work, if they refused a write up to 10 s before.

docs/semantics.md, of a stop: "A listed block is missed only if its append was unconfirmed, the drives had
not taken it 20 s after the signal, a second signal came, or it would not have been on disk anyway".

The drives of a group (all of three hosts, or a lone host's) give EIO for one second. 5 s after that has
ended, no node reports a failed drive, and further sessions are appended. Every node exits on SIGTERM with 0
in about 0.1 s, and after the start the earlier and the later sessions are all missed.
Cause: `Placer::give` excludes a holder for `BACKOFF` (10 s) after one refusal, and `Writer::attempt` then
asks nobody. Only `Disks::caught_up` readmits, and it runs only while others stay. `close_after` does not,
and `flushed` takes the chunks that were given up for written.
In the control the stop comes 20 s after the fault, and nothing is lost.
"""

# Seconds: 35
# Needs: nothing

import time

from disk_cluster import hosts
from failing_drives import Cluster
from keyed import readable, store
from scene import IS_CONTROL, KIB, exit_with, require

DURING, AFTER = ([f"{when}-{number}" for number in range(10)] for when in ("during", "after"))


def main():
    with Cluster(hosts(3, "--memory=64MiB", "--cache-disk=64MiB")) as cluster:
        cache, nodes = cluster.cache("n0"), cluster.running()
        time.sleep(2)
        for node in nodes:
            cluster.spoil(node)
        for name in DURING:
            store(cache, name, 4, 128 * KIB)
        time.sleep(1)
        for node in nodes:
            cluster.spoil(node, 0, 0)
        time.sleep(20 if IS_CONTROL else 5)
        require(not any(cluster.disk(node)["failed_drives"] for node in nodes), "a drive is still failed")
        for name in AFTER:
            store(cache, name, 4, 128 * KIB)
        cluster.stop_and_start()
        lost = [sum(readable(cluster.cache("n0"), it) < 4 for it in names) for names in (DURING, AFTER)]
    print(f"the stop lost {lost[0]} of 10 sessions from during the fault, and {lost[1]} of 10 from after it")
    return int(any(lost))


if __name__ == "__main__":
    exit_with(main)
