"""A drive that has turned read-only stays a holder, and is even chosen to replace a dead host.

So that host's fragments are never made again, although a sound host has room, and a later single loss costs
whole sessions.

That is how worn-out flash ends, and what ext4 does after an error. The node knows (`failed_drives` is 1).

Likely cause: `Holder::report` (crates/node/src/store/disk/holder/mod.rs) says `Failed` only for
`hung_drives`, and `Drive::probe` (crates/disk/src/drive.rs) only reads. So a drive whose every write fails
reports `Working`, and `Planner::candidates` keeps choosing it. The reconciler's writes to it are refused for
ever.

Six hosts, drives a tenth full. One cache file is made immutable (`chattr +i`, which needs root), so reads
work and writes fail. A host for which that one is the next on the ring is killed. Twenty times `repair_after`
later another host is killed. The read-only host had no fragment of the sessions that are lost. The control
leaves out the `chattr`.
"""

# Seconds: 85
# Needs: root chattr

import subprocess
import time

from disk_cluster import Cluster, hosts
from keyed import readable, store
from scene import IS_CONTROL, KIB, NoScene, before_being_killed, exit_with


def main():
    with Cluster(hosts(6, "--memory=32MiB", "--cache-disk=64MiB", "--repair-after=3s")) as cluster:
        groups = {}
        for host in cluster.flags:
            for i in range(10):
                store(cluster.cache(host), f"{host}-{i}", 4, 128 * KIB)
            cluster.written()
            groups[host] = cluster.holders(f"{host}-0")

        # The ring is in the order of the nodes' keys, and a group is its founder and the next three.
        def key(host):
            return (cluster.dir / f"{host}.log").read_text().split(f"name={host} id=")[1][:16]

        ring = sorted(cluster.flags, key=key)
        if groups[ring[0]] != set(ring[:4]):
            raise NoScene(f"the groups are not as expected: {groups}")
        cluster.stop_and_start()
        names = [f"{ring[0]}-{i}" for i in range(10)]
        file = next((cluster.dir / ring[4]).glob("cache/*/*.cache"))
        before_being_killed(lambda: subprocess.run(["chattr", "-i", file]))
        try:
            if not IS_CONTROL:
                subprocess.run(["chattr", "+i", file], check=True)
            store(cluster.cache(ring[4]), "shows-the-fault", 4, 128 * KIB)
            time.sleep(10)
            cluster.kill(ring[1])
            end = time.monotonic() + 60
            while time.monotonic() < end and any(cluster.on_disk(name) != (4, 4) for name in names):
                time.sleep(1)
            exposed = sum(cluster.on_disk(name) == (4, 0) for name in names)
            failed, fill = cluster.disk(ring[4])["failed_drives"], max(cluster.fill())
            cluster.kill(ring[2])
            time.sleep(5)
            lost = sum(readable(cluster.cache(ring[5]), name) < 4 for name in names)
        finally:
            subprocess.run(["chattr", "-i", file])
        print(
            f"failed_drives={failed}, drives at most {fill}% full: "
            f"{exposed} of 10 sessions were not repaired, "
            f"and the next loss of one host cost {lost}"
        )
        return int(lost > 0)


if __name__ == "__main__":
    exit_with(main)
