"""What is appended while the drives hang for 9 s is never written, and a clean stop long afterwards loses it.

The cache drives of all four hosts hang for 9 s (fsfreeze, as for a snapshot, or a hiccup of shared storage),
and then work again. The sessions of those seconds stay whole in their home's memory, which is nearly empty,
like the drives. Each gets another turn 20 s later. After a clean stop and start of the cluster, in which
every node exits with 0 at once, they have no block, not even those of the later turn, which lie behind the
hole.

Likely cause: `Writer::write` (crates/node/src/store/disk/writer.rs) makes three attempts without a pause,
then calls `set_on_disk(false)` and forgets the chunk. Only a session that gains a new home is backfilled
(sessions/unwritten.rs). Neither the drives' recovery, a later turn on the same home, nor the stop
(`close_after`) offers it again.

`--control` leaves the drives alone.
"""

# Seconds: 40
# Needs: root ip nsenter mkfs.ext4 fsfreeze

import time

from keyed import block
from networked_cluster import Cluster, exit_with, keys
from scene import IS_CONTROL, NoScene


def main():
    hosts, names = ["h0", "h1", "h2", "h3"], [f"s{index}" for index in range(30)]
    with Cluster("--initial-hosts=4", "--memory=64MiB", "--cache-disk=200MiB") as cluster:
        for host in hosts:
            cluster.start(host, f"--cache-dirs={cluster.drive(host + '-drive')}")
        cluster.ready(*hosts)
        time.sleep(3)
        hung = [] if IS_CONTROL else [f"{host}-drive" for host in hosts]
        for drive in hung:
            cluster.freeze(drive)
        for name in names:
            cluster.store("h0", name, 4, 24 << 10)
            time.sleep(0.3)
        for drive in hung:
            cluster.freeze(drive, False)
        time.sleep(20)
        if any(cluster.client(host).status()["disk"]["failed_drives"] for host in hosts):
            raise NoScene("a drive has not recovered")
        for name in names:
            session, key = cluster.cache("h0").open(name), keys(name, 5)[4]
            if len(session.resolve()) != 4:
                raise NoScene("a session was not whole before the stop")
            session.append([key], [block(key)])
        time.sleep(5)
        for host in hosts:
            cluster.nodes[host].terminate()
        if any([cluster.nodes[host].wait(40) for host in hosts]):
            raise NoScene("the stop was not clean")
        for host in hosts:
            cluster.start(host)
        cluster.ready(*hosts)
        found = [cluster.found("h2", name) for name in names]
        print(
            f"{sum(it < 5 for it in found)} of {len(names)} sessions "
            f"lack blocks after the start. Of 5 they have {found}"
        )
        return int(min(found) < 5)


if __name__ == "__main__":
    exit_with(main)
