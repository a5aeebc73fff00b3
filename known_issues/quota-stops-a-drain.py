"""A namespace at its quota keeps a drain from ending, although the other hosts' drives are nearly empty.

A namespace's share of each drive is full, and holds for the fragments that a drain moves too. So the command
fails until somebody raises the quota or gives `--evict`. Nothing is lost. The control sets no quota.
"""

# Seconds: 40
# Needs: nothing

from disk_cluster import Cluster, hosts
from keyed import store
from scene import IS_CONTROL, KIB, MIB, exit_with, require


def main():
    with Cluster(hosts(5, "--memory=32MiB", "--cache-disk=64MiB")) as cluster:
        if not IS_CONTROL:
            cluster.cache("n0").set_quota(2 * MIB)
        for i in range(60):
            store(cluster.cache(f"n{i % 5}"), f"s{i}", 4, 128 * KIB)
            cluster.written(f"n{i % 5}")
        cluster.stop_and_start()
        fill = max(cluster.fill())
        require(fill < 25, f"the drives are {fill}% full")
        done = cluster.command("n0", "drain", "n4", "--stall-timeout=10s")
        require(done.returncode == 0 or "quota" in done.stderr, done.stderr)
    print(f"on drives that are {fill}% full, the drain exits with {done.returncode}")
    return int(done.returncode != 0)


if __name__ == "__main__":
    exit_with(main)
