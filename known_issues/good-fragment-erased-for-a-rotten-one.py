"""A holder erases its good copy of a fragment because another lists one, which has rotted unnoticed.

docs/disks.md: "Lost fragments are made again", and a stripe "outlasts any one host".

A session is on the drives of four hosts out of five. One of them is down until its fragments have been made
again on the fifth. It restarts and its file rots, while the fifth is briefly paused. The fifth erases its
copies. Then the writer, which is another holder, is killed, and the session is read. With `--control` nothing
rots.
"""

# Seconds: 15

import os
import sys

import tensorkeel as tk
from scene import BINARY, NAMESPACE, NoScene, append, exit_with, fragments, readable, until, within, written

MEMORY_MIB, BLOCKS, HOSTS = 8, 3, range(5)
ARGUMENTS = ["--repair-after=10s", "--spare-copies=never"]


def rot(cluster, host):
    """Changes one byte in every 64 KiB that has been written, apart from the start of each record."""
    for path in (cluster.data_dir(host) / "cache/tensorkeel-cache").iterdir():
        contents = path.read_bytes()
        with path.open("r+b", buffering=0) as file:
            for at in range(40_000, len(contents), 64 << 10):
                if any(contents[at : at + 16]):
                    os.pwrite(file.fileno(), bytes([contents[at] ^ 1]), at)
            os.fsync(file.fileno())


def trial():
    """How many blocks are missed, or None if the writer holds no fragment."""
    options = {"memory": f"{MEMORY_MIB}MiB", "disk": "64MiB", "metadata_members": 1, "binary": BINARY}
    with tk.LocalCluster(hosts=len(HOSTS), node_args=ARGUMENTS, **options) as cluster:
        append(cluster.connect(0).cache(NAMESPACE).open("agent"), "agent", range(BLOCKS))
        written(cluster, 0)
        counts = fragments(cluster, HOSTS)
        fifth, each = counts.index(min(counts)), max(counts)
        if fifth == 0:
            return None
        rotten = next(host for host in HOSTS if host not in (0, fifth))

        cluster.kill(rotten)
        until("the fragments are made again", lambda: fragments(cluster, [fifth]) == [each], 60)
        cluster.pause(fifth)
        cluster.restart(rotten)
        until("it has opened its drive", lambda: fragments(cluster, [rotten]) == [each])
        if "--control" not in sys.argv:
            rot(cluster, rotten)
        cluster.resume(fifth)
        cluster.wait_ready()
        is_erased = within(lambda: fragments(cluster, [fifth]) == [0], 30)
        print(f"fragments on each host: {counts} at first, and now {fragments(cluster, HOSTS)}")
        cluster.kill(0)
        missed = BLOCKS - readable(cluster, fifth, "agent")
    print(f"the good copies were {'erased' if is_erased else 'kept'}, and {missed} of {BLOCKS} blocks missed")
    return missed


def main():
    for _ in range(10):
        if (missed := trial()) is not None:
            return 1 if missed else 0
    raise NoScene("the writer never held a fragment")


if __name__ == "__main__":
    exit_with(main)
