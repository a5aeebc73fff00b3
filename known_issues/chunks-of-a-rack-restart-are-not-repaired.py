"""On full drives, what was appended while a rack restarted (as `tensorkeel restart` does) is not repaired
when a host is later lost, although others could take its place.

So the loss of one rack long afterwards costs those sessions, and none of those that were appended just after
the restart.

Likely cause: with two holders away `places_for_write` cuts chunks 4+2. Cutting them anew is a move, which
full drives refuse. `Target::make` (crates/protocol/src/disk/reconcile.rs) never makes a lost fragment of that
form, and takes cutting anew for a repair only at `surplus == 0`, so they stay with one parity in a group that
has two.

Twelve hosts in four racks. The control leaves out the restart.
"""

# Seconds: 115
# Needs: nothing

import time

from disk_cluster import Cluster
from keyed import readable, store
from scene import IS_CONTROL, KIB, NoScene, exit_with

FLAGS = ["--lease=1s", "--memory=4MiB", "--cache-disk=12MiB", "--repair-after=15s"]


def write(cluster, prefix, count):
    hosts, names = cluster.running(), [f"{prefix}-{i}" for i in range(count)]
    caches = [cluster.cache(host) for host in hosts]
    for i, name in enumerate(names):
        store(caches[i % len(hosts)], name, 4, 128 * KIB)
        cluster.written(hosts[i % len(hosts)])
        time.sleep(0.03)
    return names


def main():
    with Cluster({f"n{i}": [*FLAGS, f"--rack=r{i % 4}"] for i in range(12)}) as cluster:
        write(cluster, "old", 300)
        restarted = () if IS_CONTROL else ("n3", "n7", "n11")
        cluster.terminate(*restarted)
        during = write(cluster, "during", 36)
        cluster.start(*restarted)
        cluster.ready()
        after = write(cluster, "after", 36)
        cluster.stop_and_start()
        cluster.settled()
        cluster.kill("n4")
        time.sleep(60)
        if any(cluster.on_disk(name)[0] < 4 for name in during + after):
            raise NoScene("sessions were lost before the rack was")
        cluster.kill("n1", "n5", "n9")
        time.sleep(5)
        lost = [sum(readable(cluster.cache("n0"), name) < 4 for name in names) for names in (during, after)]
        print(
            f"a minute after a host's loss, a rack's cost {lost[0]} of "
            f"36 sessions from the restart, and {lost[1]} of 36 later ones"
        )
        return int(any(lost))


if __name__ == "__main__":
    exit_with(main)
