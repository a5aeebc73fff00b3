"""A node whose disk has just hung takes over 30 s to exit on SIGTERM, which is more than Kubernetes allows.

docs/policies.md: SIGTERM "takes 25 s at most, and ends sooner at a second signal or after 8 s without
progress".

Writes and syncs in one host's data directory hang. Its engine appends, and it gets SIGTERM. Three other
hosts are healthy, and take its sessions and shards at once. It has no weights to hand over.
Cause: the stop's limits add up. In `assembly.rs`, `Disks::caught_up` waits for the drive, then
`Checkpoints::save` has its own 20 s (although there is no shard left to save), and `close_after` adds
`CLOSE_TIME`. Only `Drain::stop` heeds the 25 s.
In the control nothing hangs.
"""

# Seconds: 50
# Needs: nothing

import subprocess
import time

import disk_cluster
from keyed import store
from scene import IS_CONTROL, KIB, exit_with

SHIM = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static void hang(void) { while (!access(getenv("HUNG"), F_OK)) usleep(50000); }
ssize_t pwrite64(int fd, const void *from, size_t len, off64_t at) {
    return hang(), syscall(SYS_pwrite64, fd, from, len, at);
}
int fsync(int fd) { return hang(), syscall(SYS_fsync, fd); }
int fdatasync(int fd) { return hang(), syscall(SYS_fdatasync, fd); }
"""


class Cluster(disk_cluster.Cluster):
    def spawn(self, name, line):
        shim = self.dir / "shim.so"
        if not shim.exists():
            compiler = ["cc", "-xc", "-shared", "-fPIC", "-o", shim, "-"]
            subprocess.run(compiler, input=SHIM.encode(), check=True)
        super().spawn(name, ["env", f"LD_PRELOAD={shim}", f"HUNG={self.dir}/{name}.hung", *line])


def main():
    with Cluster(disk_cluster.hosts(4, "--memory=32MiB", "--cache-disk=32MiB")) as cluster:
        cache = cluster.cache("n0")
        time.sleep(2)
        if not IS_CONTROL:
            (cluster.dir / "n0.hung").touch()
        for number in range(10):
            store(cache, f"agent-{number}", 4, 64 * KIB)
        start = time.monotonic()
        [code] = cluster.terminate("n0")
        took = time.monotonic() - start
    print(f"it exited with {code} after {took:.1f} s")
    return int(took > 27)


if __name__ == "__main__":
    exit_with(main)
