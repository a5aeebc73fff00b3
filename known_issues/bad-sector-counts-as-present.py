"""A fragment on a bad sector is not made again even after a read has failed on it, so one host's death loses
it.

docs/disks.md: "Lost fragments are made again", and a chunk outlasts as many hosts as it has parity.

One sector of a fragment gives EIO. The session is read around it, and 25 s later the reader's host is killed.
Cause: an error erases nothing, and the drive's probes of other records succeed. In the control the sector is
readable and has wrong bytes.
"""

# Seconds: 45
# Needs: nothing

import time

from disk_cluster import hosts
from failing_drives import Cluster
from keyed import blocks, keys, readable, store
from scene import IS_CONTROL, KIB, exit_with, require, until

SIZE = 256 * KIB


def main():
    with Cluster(hosts(5, "--memory=16MiB", "--cache-disk=32MiB", "--repair-after=5s")) as cluster:
        store(cluster.cache("n0"), "agent", 4, SIZE)
        until("it is written", lambda: cluster.on_disk("agent") == (4, 4))
        holders = cluster.holders("agent")
        cluster.stop_and_start()
        piece = blocks(keys("agent", 1), SIZE)[0][SIZE // 2 :][:64]
        offset, bad = max((cluster.offset_of(host, piece), host) for host in holders)
        require(offset >= 0, "no drive has the block's bytes")
        killed, reader, _ = sorted(holders - {bad})
        if IS_CONTROL:
            with next((cluster.dir / bad).glob("cache/*/*.cache")).open("r+b") as file:
                file.seek(offset)
                file.write(bytes(64))
        else:
            cluster.spoil(bad, offset, offset + 512)
        require(readable(cluster.cache(killed), "agent") == 4, "it was not read around")
        time.sleep(25)
        errors, (_, redundant) = cluster.disk(bad)["errors"], cluster.on_disk("agent")
        cluster.kill(killed)
        time.sleep(2)
        left = readable(cluster.cache(reader), "agent")
    print(f"{errors} errors; {redundant} of 4 blocks were said to outlast a host, and {left} did")
    return int(left < 4)


if __name__ == "__main__":
    exit_with(main)
