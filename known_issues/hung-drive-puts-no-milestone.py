"""While a host's own drive hangs, its hybrids' states are never put by their keys, although its blocks reach
the other drives.

One of five hosts has a hung cache drive. Its engine appends twenty times a state's size with a state, and the
next turn replaces that state. The state's key is then found nowhere. After the host's crash the session's
blocks are read back from the other drives, but there is no state to resume from, so all of them are useless.

Likely cause: `Prefixes::keep_milestone` (crates/node/src/prefixes/put.rs) returns early if `is_driveless()`,
which is also true while all of this node's own drives have failed. Such a node still writes to the others'.

`--control` leaves the drive alone.
"""

# Seconds: 30
# Needs: root ip nsenter mkfs.ext4 fsfreeze

import time

from keyed import block
from networked_cluster import Cluster, exit_with, keys
from scene import IS_CONTROL


def main():
    hosts, blocks, states = [f"h{index}" for index in range(5)], keys("blocks", 21), keys("states", 2)
    with Cluster("--initial-hosts=5", "--memory=32MiB", "--cache-disk=100MiB") as cluster:
        for host in hosts:
            cluster.start(host, f"--cache-dirs={cluster.drive(host + '-drive')}")
        cluster.ready(*hosts)
        time.sleep(3)
        if not IS_CONTROL:
            cluster.freeze("h0-drive")
        for index in range(40):
            cluster.store("h0", f"other{index}", 2, 64 << 10)
            time.sleep(0.3)
        for at, new in ((0, blocks[:20] + states[:1]), (20, blocks[20:] + states[1:])):
            turn = cluster.cache("h0").turn("hybrid")
            turn.resolve(blocks[:at])
            turn.append(new, [block(key) for key in new], at=at, state=1)
            time.sleep(4)
        before = len(cluster.cache("h0").resolve(states[:1]))
        cluster.nodes["h0"].kill()
        time.sleep(3)
        found, after = cluster.found("h2", "hybrid"), len(cluster.cache("h2").resolve(states[:1]))
        print(
            f"the first state is found: {bool(before)}. After the crash: "
            f"{bool(after)}, and {found} of the 21 blocks and the last state"
        )
        return int(not before)


if __name__ == "__main__":
    exit_with(main)
