"""A drive that fails while nobody uses it is not made up for, so the loss of one host then loses sessions.

docs/disks.md: "Lost fragments are made again within `repair_after` of a host's loss, or 5 s of a drive's".

Every read and write of one drive gives EIO. 20 s later another host is killed, although a fifth has had room
all along. Cause: only an error starts the probes of a drive, and nothing scrubs the cache.
In the control some sessions are read after the failure, which shows it.
"""

# Seconds: 50
# Needs: nothing

import time

from disk_cluster import hosts
from failing_drives import Cluster
from keyed import readable, store
from scene import IS_CONTROL, KIB, exit_with, until

NAMES, SIZE = [f"agent-{number}" for number in range(10)], 64 * KIB


def main():
    with Cluster(hosts(5, "--memory=16MiB", "--cache-disk=32MiB", "--repair-after=5s")) as cluster:
        for name in NAMES:
            store(cluster.cache("n0"), name, 4, SIZE)
        until("all is written", lambda: all(cluster.on_disk(name) == (4, 4) for name in NAMES))
        failed, killed, reader, _ = sorted(cluster.holders(NAMES[0]))
        cluster.stop_and_start()
        time.sleep(20)  # A drive is still used for some seconds after a start.
        cluster.spoil(failed)
        if IS_CONTROL:
            for name in NAMES[:5]:
                readable(cluster.cache(killed), name)
        time.sleep(20)
        noticed = cluster.disk(failed)["failed_drives"]
        cluster.kill(killed)
        time.sleep(2)
        lost = sum(readable(cluster.cache(reader), name) < 4 for name in NAMES)
    print(f"failed_drives={noticed} after 20 s, and one host's death cost {lost} of {len(NAMES)} sessions")
    return int(lost > 0)


if __name__ == "__main__":
    exit_with(main)
