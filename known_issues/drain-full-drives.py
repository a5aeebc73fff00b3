"""A drain makes the other hosts evict the only copies of sessions from their drives, and then says that it is
safe.

docs/semantics.md: "Once `tensorkeel drain` has returned, stopping that node costs no miss." docs/policies.md:
"A drain never makes another node evict the only copy of a chunk. If the others have no room, it says so, and
the command fails after `--stall-timeout`."

Five hosts write sessions until their drives are about 87% full, which is what drives are in a cluster that
has run for a while. Every block is read back. One host is drained and stopped, and every block is read again.
The control has drives that are twice as large.
"""

# Seconds: 20

import tensorkeel as tk
from scene import BINARY, NAMESPACE, NoScene, append, disk, drain, exit_with, readable, written

SESSIONS, BLOCKS = 50, 4


def run(disk_size):
    options = {"memory": "16MiB", "disk": disk_size, "metadata_members": 1, "binary": BINARY}
    with tk.LocalCluster(hosts=5, **options) as cluster:
        names = [f"agent-{number}" for number in range(SESSIONS)]
        for number, name in enumerate(names):
            append(cluster.connect(number % 5).cache(NAMESPACE).open(name), name, range(BLOCKS))
            written(cluster, number % 5)
        fill = [
            round(100 * disk(cluster, h)["used_bytes"] / disk(cluster, h)["capacity_bytes"]) for h in range(5)
        ]
        before = sum(readable(cluster, 1, name) for name in names)
        print(f"  drives of {disk_size} are {fill}% full, and {before} blocks can be read")
        if before != SESSIONS * BLOCKS:
            raise NoScene("blocks were missing before the drain")
        if drain(cluster, 0, 1):
            cluster.kill(0)
        return before - sum(readable(cluster, 1, name) for name in names)


def main():
    if run("128MiB"):
        raise NoScene("the control missed blocks")
    missed = run("64MiB")
    print(f"{missed} of {SESSIONS * BLOCKS} blocks were missed after the drain (none with larger drives)")
    return 1 if missed else 0


if __name__ == "__main__":
    exit_with(main)
