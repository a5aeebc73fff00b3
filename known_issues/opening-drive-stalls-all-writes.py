"""While one restarted host opens its drive, the other hosts write nothing to theirs, and lose new sessions.

docs/disks.md: "Each chunk is written once, in the background, soon after its append". docs/semantics.md:
SIGTERM costs no miss. A holder that is down or slow is passed over, and three others suffice.

Five hosts have ample drives. One is restarted, and each read of its drive takes 2 s, so that opening it
takes as long as a large one's. Its writes are quick. Engines append on three other hosts, whose queues grow
to all their memory. Chunks are then left out or evicted unwritten.
Cause: `Health::is_unable` is false for `Condition::Opening`, and its `write_time` is zero, so it is neither
unusable nor a straggler. `Holder::opened_drives` keeps each write waiting, `Writer::attempt` joins all
holders for up to 10 s, and four batches are all that a node has.
In the control that host stays down, and nothing is lost.
"""

# Seconds: 45
# Needs: nothing

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import disk_cluster
import tensorkeel as tk
from keyed import readable, store
from scene import IS_CONTROL, KIB, exit_with, require

SHIM = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int fd, void *to, size_t len, off64_t at) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (!access(getenv("SLOW"), F_OK) && readlink(link, path, 4095) > 0 && strstr(path, ".cache"))
        sleep(2);
    return syscall(SYS_pread64, fd, to, len, at);
}
"""


class Cluster(disk_cluster.Cluster):
    def spawn(self, name, line):
        shim = self.dir / "shim.so"
        if not shim.exists():
            compiler = ["cc", "-xc", "-shared", "-fPIC", "-o", shim, "-"]
            subprocess.run(compiler, input=SHIM.encode(), check=True)
        super().spawn(name, ["env", f"LD_PRELOAD={shim}", f"SLOW={self.dir}/{name}.slow", *line])


def load(cluster, stem, count):
    """Three hosts append so many sessions each, at 8 MiB/s. Gives those that were acknowledged."""

    def engine(node):
        cache, stored = cluster.cache(node), []
        for name in (f"{stem}-{node}-{number}" for number in range(count)):
            try:
                store(cache, name, 4, 128 * KIB)
                stored.append(name)
            except tk.Full:
                pass
            time.sleep(0.06)
        return stored

    with ThreadPoolExecutor() as pool:
        return [name for names in pool.map(engine, ("n0", "n1", "n2")) for name in names]


def main():
    with Cluster(disk_cluster.hosts(5, "--memory=16MiB", "--cache-disk=256MiB")) as cluster:
        load(cluster, "old", 60)
        cluster.written()
        require(cluster.terminate("n4") == [0], "it did not stop")
        (cluster.dir / "n4.slow").touch()
        if not IS_CONTROL:
            cluster.start("n4")
        names = load(cluster, "new", 170)
        (cluster.dir / "n4.slow").unlink()
        if IS_CONTROL:
            cluster.start("n4")
        cluster.ready()
        cluster.written()
        require(max(cluster.fill()) < 80, "the drives are too full")
        left_out = sum(cluster.disk(node)["unwritten_bytes"] for node in cluster.running()) >> 20
        cache = cluster.cache("n3")
        lost = sum(readable(cache, name) < 4 for name in names)
    print(f"{lost} of {len(names)} sessions are missed, and {left_out} MiB were left off the drives")
    return int(lost > 0)


if __name__ == "__main__":
    exit_with(main)
