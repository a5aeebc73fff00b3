"""While one of four hosts is down, a tenant gets its whole disk quota on each of the others.

The drives are just over half full of others' sessions, so no group narrows. The tenant has 16 MiB. With a
host dead it writes 40 MiB, and a minute after its last call it holds three times its quota, which should
hold for the whole cluster (N6). On emptier drives this ends once the groups have narrowed.

Cause: `Disks::sort_by_age` in crates/node/src/store/disk/ages.rs leaves out every fragment that is not
`is_in_place`, as if it were a duplicate. What is written while a holder is down has a narrower layout than
its group, so none of it counts, although it is the only copy. `keep_shares` then gives each node the whole
quota. Since efb9d4fd.

--control kills no host.
"""

# Seconds: 100
# Needs: nothing

import time

import tensorkeel as tk
from disk_cluster import Cluster, hosts
from keyed import store
from scene import IS_CONTROL, KIB, MIB, exit_with

QUOTA = 16


def main():
    with Cluster(hosts(4, "--memory=128MiB", "--cache-disk=64MiB")) as cluster:
        cluster.command("n0", "tenants", "quota", "acme", "--disk", f"{QUOTA}MiB").check_returncode()
        for index in range(100):
            store(cluster.cache(f"n{index % 4}"), f"other-{index}", 1, MIB)
        cluster.written()
        if not IS_CONTROL:
            cluster.kill("n3")
        cache = cluster.cache("n0", tenant="acme")
        for index in range(160):
            store(cache, f"chat-{index}", 2, 128 * KIB)
            time.sleep(0.05)
        time.sleep(60)
        held = tk.connect(cluster.socket("n0")).tenants()[0]["disk_bytes"] // MIB
        print(
            f"a minute after its last call, the tenant has {held} MiB on the drives, with a quota of {QUOTA}"
        )
        return int(held > QUOTA * 1.25)


if __name__ == "__main__":
    exit_with(main)
