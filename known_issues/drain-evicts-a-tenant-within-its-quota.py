"""A plain drain, without `--evict`, loses sessions of a tenant that is within its disk quota, on drives that
are a fifth full.

The command says "Drained, and safe to stop".

Likely cause: a tenant's total is the sum of the nodes' last reports (`Reports::replace`,
crates/node/src/steering/tenants/quotas.rs). A node that has handed everything over sends no further report
(`wants.is_empty()`), so its last one counts for 4 s more beside those of the nodes that now have its
fragments. The total seems over the quota, all shares shrink, and `Marks::enforce_quotas` evicts for good. Nor
does a holder ever refuse the move: `Quotas::growth` (store/disk/holder/quotas.rs) looks for the fragment's
namespace, while a tenant's quota is filed under its root.

The tenant has 60 MiB on the drives, with a quota of 62. In the control the quota is 128 MiB.
"""

# Seconds: 35
# Needs: nothing

import time

from disk_cluster import Cluster, hosts
from keyed import readable, store
from scene import IS_CONTROL, KIB, NoScene, exit_with


def main():
    with Cluster(hosts(5, "--memory=32MiB", "--cache-disk=64MiB")) as cluster:
        cluster.command(
            "n0", "tenants", "quota", "acme", "--disk", "128MiB" if IS_CONTROL else "62MiB"
        ).check_returncode()
        caches, names = (
            [cluster.cache(host, tenant="acme") for host in cluster.flags],
            [f"s{i}" for i in range(90)],
        )
        for i, name in enumerate(names):
            store(caches[i % 5], name, 4, 128 * KIB)
            cluster.written(f"n{i % 5}")
        cluster.stop_and_start()
        time.sleep(8)
        if any(cluster.on_disk(name, "--tenant", "acme") != (4, 4) for name in names):
            raise NoScene("some sessions were lost before the drain")
        drain = cluster.command("n0", "drain", "n4", "--stall-timeout=15s")
        time.sleep(10)
        cache = cluster.cache("n0", tenant="acme")
        lost = sum(readable(cache, name) < 4 for name in names)
        print(
            f"the drain said {drain.stdout.strip()!r}; "
            f"{lost} of 90 sessions are lost, on drives {max(cluster.fill())}% full"
        )
        return int(lost > 0)


if __name__ == "__main__":
    exit_with(main)
