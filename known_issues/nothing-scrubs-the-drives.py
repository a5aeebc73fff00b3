"""A fragment that rots counts as present until a read meets it, so one host's death can lose its chunk.

docs/disks.md: a chunk outlasts as many hosts as it has parity.

Some bytes of a fragment are overwritten, and nobody reads its session for 25 s, with `scrub_interval` at 1 s.
Then another of its holders is killed. Cause: the scrubber reads memory and saved weights, but not the cache's
drives. In the control the session is read once, which has the fragment made again.
"""

# Seconds: 45
# Needs: nothing

import time

from disk_cluster import Cluster, hosts
from keyed import blocks, keys, readable, store
from scene import IS_CONTROL, KIB, exit_with, require, until

SIZE = 256 * KIB
FLAGS = "--memory=16MiB", "--cache-disk=32MiB", "--repair-after=5s", "--scrub-interval=1s"


def main():
    with Cluster(hosts(5, *FLAGS)) as cluster:
        store(cluster.cache("n0"), "agent", 4, SIZE)
        until("it is written", lambda: cluster.on_disk("agent") == (4, 4))
        holders = cluster.holders("agent")
        cluster.stop_and_start()
        piece = blocks(keys("agent", 1), SIZE)[0][SIZE // 2 :][:64]
        paths = {host: next((cluster.dir / host).glob("cache/*/*.cache")) for host in holders}
        offset, rotten = max((path.read_bytes().find(piece), host) for host, path in paths.items())
        require(offset >= 0, "no drive has the block's bytes")
        with paths[rotten].open("r+b") as file:
            file.seek(offset)
            file.write(bytes(64))
        killed, reader, _ = sorted(holders - {rotten})
        if IS_CONTROL:
            require(readable(cluster.cache(killed), "agent") == 4, "it was not read around")
        time.sleep(25)
        _, redundant = cluster.on_disk("agent")
        cluster.kill(killed)
        time.sleep(2)
        left = readable(cluster.cache(reader), "agent")
    print(f"{redundant} of 4 blocks were said to outlast a host, and {left} did")
    return int(left < 4)


if __name__ == "__main__":
    exit_with(main)
