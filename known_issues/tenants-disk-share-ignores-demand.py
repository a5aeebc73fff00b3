"""A tenant at its disk quota, which is its steady state, cannot use the drives of hosts on which it has
little.

When its traffic goes to another engine, most new sessions are evicted from the drives within seconds, while
most of its idle sessions stay on the first engine's group.

Likely cause: for the drives, `Tenants::keep_shares` (crates/node/src/steering/tenants/quotas.rs) reports only
what a node holds, without `wanted` as for memory. So `share` gives each node less than it holds as soon as
the total is over the quota, and a holder with one new fragment must evict that fragment.

Eight hosts with 3+1 stand for a fleet in which two engines' groups do not overlap. The control has four, so
that all groups have the same holders.
"""

# Seconds: 65
# Needs: nothing

import time

from disk_cluster import Cluster, hosts
from keyed import readable, store
from scene import IS_CONTROL, KIB, NoScene, exit_with


def main():
    with Cluster(
        hosts(4 if IS_CONTROL else 8, "--memory=32MiB", "--cache-disk=32MiB", "--cache-stripe=3+1")
    ) as cluster:
        cluster.command("n0", "tenants", "quota", "acme", "--disk", "32MiB").check_returncode()
        for host in cluster.flags:
            store(cluster.cache(host), f"probe-{host}", 4, 128 * KIB)
        cluster.written()

        def overlap(host):
            return len(cluster.holders(f"probe-{host}") & cluster.holders("probe-n0"))

        other = min(list(cluster.flags)[1:], key=overlap)
        old, new = [f"old-{i}" for i in range(60)], [f"new-{i}" for i in range(30)]
        for name in old:
            store(cluster.cache("n0", tenant="acme"), name, 4, 128 * KIB)
            cluster.written("n0")
        time.sleep(6)
        if cluster.on_disk(old[0], "--tenant", "acme")[0]:
            raise NoScene("the tenant is not at its quota")
        for name in new:
            store(cluster.cache(other, tenant="acme"), name, 4, 128 * KIB)
            time.sleep(1.5)
        time.sleep(5)
        cluster.stop_and_start()
        cache = cluster.cache("n0", tenant="acme")
        kept_old, kept_new = (sum(readable(cache, name) == 4 for name in names) for names in (old, new))
        print(
            "the quota holds 47 sessions: "
            f"the drives have {kept_new} of the 30 latest, and {kept_old} older ones"
        )
        return int(kept_new < 20)


if __name__ == "__main__":
    exit_with(main)
