"""A transient host that is cut off for 3 s never writes what it had queued, so it is lost however much later
the host vanishes.

Four hosts with drives, and a transient one whose engine appends. Its link is down for 3 s. It keeps all
sessions whole in memory, and each gets another turn 20 s after the link is back. Then it vanishes. The
sessions that were queued at the cut have no block, not even the later turn's, which lie behind the hole.

Likely cause: as in `failed-writes-are-never-repeated`. `Writer::write` (crates/node/src/store/disk/writer.rs)
gives a batch up for good once its holders have been silent for a second, and a transient host has no drive of
its own to fall back on.

`--control` leaves the link alone.
"""

# Seconds: 35
# Needs: root ip nsenter mkfs.ext4

import time

from keyed import block
from networked_cluster import Cluster, exit_with, keys, sh
from scene import IS_CONTROL, NoScene


def main():
    hosts, names = ["h0", "h1", "h2", "h3", "spot"], [f"s{index}" for index in range(20)]
    with Cluster("--initial-hosts=4", "--memory=64MiB", "--cache-disk=200MiB", "--link-rate=30MB") as cluster:
        for host in hosts:
            cluster.drive(host)
            cluster.start(host, *["--transient"] * (host == "spot"))
        cluster.ready(*hosts)
        time.sleep(3)
        for name in names:
            cluster.store("spot", name, 4, 64 << 10)
        if not IS_CONTROL:
            sh("ip", "link", "set", "vspot", "nomaster")
            time.sleep(3)
            sh("ip", "link", "set", "vspot", "master", "lan0")
        time.sleep(20)
        for name in names:
            session, key = cluster.cache("spot").open(name), keys(name, 5)[4]
            if len(session.resolve()) != 4:
                raise NoScene("a session was not whole before the stop")
            session.append([key], [block(key)])
        time.sleep(5)
        disk = cluster.client("spot").status()["disk"]
        if disk["queued_bytes"]:
            raise NoScene("writes are still queued")
        cluster.nodes["spot"].kill()
        time.sleep(2)
        found = [cluster.found("h2", name) for name in names]
        print(
            f"{disk['unwritten_bytes']} bytes were given up. "
            f"{sum(it < 5 for it in found)} of {len(names)} sessions lack blocks. Of 5 they have {found}"
        )
        return int(min(found) < 5)


if __name__ == "__main__":
    exit_with(main)
