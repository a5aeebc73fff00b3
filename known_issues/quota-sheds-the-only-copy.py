"""After a host's crash, a tenant within its quota loses sessions that had survived, while later ones are kept
twice.

The tenant has 56 MiB. Five sessions of 4 MiB survive their home as standbys. It then writes seven more, so
it has 48 MiB in all. The quota evicts survivors, although duplicates of the new sessions stay. So
`standbys-evict-a-tenants-sessions` is back after one crash (N6; docs/tenants.md: "spare copies get only
what its sessions leave").

Cause: a standby whose home is dead still counts as a spare (`Table::spare_bytes_of`).
`Residency::shed_spares` in crates/protocol/src/residency/quota.rs evicts the oldest spares without the
audit that `make_room` does for background calls, and nothing has other nodes drop true duplicates first.

--control kills no host.
"""

# Seconds: 60
# Needs: nothing

import time

from keyed import readable, store
from scene import IS_CONTROL, KIB, MIB, NAMESPACE, exit_with, local_cluster, output_of, require

OLD, NEW = [f"old-{i}" for i in range(5)], [f"new-{i}" for i in range(7)]


def main():
    with local_cluster(4, "128MiB") as cluster:
        caches = [cluster.connect(host).cache(NAMESPACE, tenant="acme") for host in range(4)]
        output_of(cluster, "tenants", "quota", "acme", "--memory", "56MiB")
        time.sleep(2)

        def held():
            return cluster.connect(0).tenants()[0]["memory_bytes"] // MIB

        for name in OLD:
            store(caches[3], name, 16, 256 * KIB)
            time.sleep(1.5)
        time.sleep(6)
        require(held() == 40, "not every session has a standby")
        if not IS_CONTROL:
            cluster.kill(3)
        time.sleep(6)
        require(held() >= 20, "the standbys have not survived")
        for index, name in enumerate(NEW):
            store(caches[index % 3], name, 16, 256 * KIB)
            time.sleep(2.5)
        time.sleep(10)
        total = held()
        # Without a quota, the reads below evict nothing.
        output_of(cluster, "tenants", "quota", "acme")
        time.sleep(3)
        lost = [name for name in OLD + NEW if readable(caches[0], name) < 16]
        print(f"48 MiB written under a quota of 56, {total} MiB held with duplicates; lost: {lost}")
        return int(bool(lost))


if __name__ == "__main__":
    exit_with(main)
