"""After a node has been given `cache_dirs` in place of the default, its former file stays in `data_dir` for
good, with all its blocks and at its full size.

A tenant's erasure succeeds and names no node, and two minutes later that tenant's blocks are still in every
node's own `data_dir`.

Likely cause: `Drives::open` (crates/disk/src/drives.rs) looks only at the folders that are named now, and
nothing records or checks the earlier ones, not even the default.

In the control the default folder is still named, beside the new one.
"""

# Seconds: 160
# Needs: nothing

import time

import keyed
from disk_cluster import Cluster, hosts
from keyed import block, store
from scene import IS_CONTROL, KIB, NoScene, exit_with


def main():
    with Cluster(hosts(4, "--memory=32MiB", "--cache-disk=32MiB")) as cluster:
        store(cluster.cache("n0", tenant="acme"), "secret", 32, 128 * KIB)
        cluster.written()
        samples = [block(key, 128 * KIB)[1000:1032] for key in keyed.keys("secret", 32)]

        def left():
            files = [file.read_bytes() for file in cluster.dir.glob("**/*.cache")]
            return sum(any(sample in file for file in files) for sample in samples)

        if not left():
            raise NoScene("the blocks are not on the drives")
        for host, flags in cluster.flags.items():
            flags.append(
                f"--cache-dirs={cluster.dir}/nvme-{host}" + f",{cluster.dir}/{host}/cache" * IS_CONTROL
            )
            cluster.terminate(host)
            cluster.start(host)
            cluster.ready()
            cluster.settled(2)
        cluster.command("n0", "tenants", "erase", "acme").check_returncode()
        end = time.monotonic() + 125
        while left() and time.monotonic() < end:
            time.sleep(5)
        print(f"{left()} of the erased tenant's 32 blocks are still in the nodes' data directories")
        return int(left() > 0)


if __name__ == "__main__":
    exit_with(main)
