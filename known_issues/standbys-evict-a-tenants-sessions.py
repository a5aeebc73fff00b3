"""A tenant that has written two thirds of its memory quota loses whole sessions, without any fault.

Three nearly empty hosts without drives. The tenant has 48 MiB, and writes eight sessions of 4 MiB on one
host, one every two seconds. The cluster makes a standby copy of each, and those count against the quota. The
home gets only what the standbys leave, so it evicts its oldest sessions, and their standbys go too. Later
sessions are meanwhile kept twice, and the tenant's total ends below its quota.

Cause (read; the control shows that the standbys are the trigger): `keep_shares` in
crates/node/src/steering/tenants/quotas.rs reports all resident bytes as wanted, standbys and spares like only
copies. The order of eviction holds within one node, and nothing has another node give up its duplicates
first.

--control starts the nodes with `--spare-copies never`.
"""

# Seconds: 25
# Needs: nothing

import time

import tensorkeel as tk
from keyed import blocks, count, keys
from scene import IS_CONTROL, MIB, NAMESPACE, exit_with, output_of, until

NAMES = [f"agent-{number}" for number in range(8)]


def main():
    flags = ["--spare-copies", "never"] if IS_CONTROL else []
    with tk.LocalCluster(3, "128MiB", metadata_members=1, node_args=flags) as cluster:
        client = cluster.connect(0)
        cache = client.cache(NAMESPACE, tenant="acme")
        output_of(cluster, "tenants", "quota", "acme", "--memory", "48MiB")

        def store(name):
            try:
                return cache.open(name).append(keys(name, 4), blocks(keys(name, 4)))
            except tk.Full:
                return False

        def read(name):
            try:
                return count(cache.read(name))
            except tk.Miss:
                return 0
            except tk.Full:  # It exists, and is not fetched.
                return 4

        for name in NAMES:
            time.sleep(2)
            until(f"{name} is stored", lambda name=name: store(name))
        time.sleep(6)
        held = client.tenants()[0]["memory_bytes"] // MIB
        lost = [name for name in reversed(NAMES) if read(name) < 4]
        print(
            f"32 MiB written under a quota of 48 MiB, {held} MiB held with duplicates; lost: {sorted(lost)}"
        )
        return bool(lost)


if __name__ == "__main__":
    exit_with(main)
