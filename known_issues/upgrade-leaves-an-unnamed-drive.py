"""After the upgrade, an erasure succeeds and leaves the tenant's blocks in a former directory of the cache.

Four hosts of dd484ae1 have `cache_dirs`, and a tenant writes. The cluster is upgraded by the runbook, and one
host begins the new release with another directory in `cache_dirs`. The tenant is erased, and the command
names no node. The blocks stay readable in that host's former file for ever.

The promise: docs/tenants.md, no node that can be reached "has them on its drives two minutes later".

Cause: `DirHistory::clear_former` in crates/disk/src/former.rs knows the default directory, those that the
settings name, and those that the new release has listed. Earlier releases recorded theirs nowhere.

In the control the host runs the new release once before its directory changes.
"""

# Seconds: 150
# Needs: RELEASE_CHECKOUT

import subprocess

from operated_cluster import Cluster, release
from scene import BINARY, IS_CONTROL, exit_with, require, within

SECRET = b"<<a secret of acme>>"
ENGINE = f"""
import os, sys, tensorkeel as tk
cache = tk.connect(sys.argv[1]).cache("model", tenant="acme")
for name in range(20):
    cache.open(str(name)).append([b"%d" % name], [b"".join({SECRET!r} + os.urandom(999) for _ in range(99))])
"""


def main():
    old, old_python = release()  # It must have tenants, as dd484ae1 has.
    cluster = Cluster(4, binary=old)
    for node in cluster.nodes:
        node.flags += ["--cache-dirs", str(cluster.dir / f"nvme-{node.name}"), "--cache-disk", "16MiB"]

    def secrets():
        return sum(it.read_bytes().count(SECRET) for it in cluster.dir.glob("nvme-host-1/*/*.cache"))

    with cluster:
        subprocess.run([old_python, "-c", ENGINE, cluster[1].socket], check=True)
        require(not any(cluster.stop()) and secrets(), "the former release has not written to that drive")
        if IS_CONTROL:
            cluster.start(BINARY)
            cluster.stop()
        cluster[1].flags[-3] = str(cluster.dir / "another-drive")
        cluster.start(BINARY)
        named = cluster[0].json("tenants", "erase", "acme")["unreachable"]
        within(lambda: not secrets(), 125)
        print(f"the erasure named {named}; host-1's drive has the tenant's text {secrets()} times")
        return int(secrets() > 0 and not named)


if __name__ == "__main__":
    exit_with(main)
