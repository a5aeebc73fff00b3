"""A node starts with a key for its drives that every user can read, and only warns.

It refuses such a key of a certificate. In the control only the owner can read the key.
"""

# Seconds: 5
# Needs: nothing

import os
from pathlib import Path

from manual_cluster import Cluster
from scene import (
    IS_CONTROL,
    exit_with,
    require,
    until,
)


def main():
    with Cluster("--initial-hosts=1", "--cache-disk=16MiB") as cluster:
        key = Path(cluster.dir, "cache.key")
        key.write_text(os.urandom(32).hex())
        key.chmod(0o600 if IS_CONTROL else 0o644)
        cluster.start("h0", f"--cache-key-file={key}")
        until("it is ready or has exited", lambda: cluster.nodes["h0"].poll() or cluster.is_ready("h0"))
        runs, mode = cluster.nodes["h0"].poll() is None, key.stat().st_mode & 0o777
        require(runs or key.name in cluster.log("h0"), cluster.log("h0"))
    print(f"with a key of mode {mode:o} the node {'runs' if runs else 'refuses to start'}")
    return int(runs and mode & 0o004 > 0)


if __name__ == "__main__":
    exit_with(main)
