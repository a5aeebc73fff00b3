"""Giving a tenant a quota of twice what it holds evicts most of its sessions, if another host pauses just
then.

The tenant holds 32 MiB on one of four hosts. The owner of the first shard is paused for three seconds, and
meanwhile the operator sets a quota of 64 MiB. The tenant's host evicts only copies down to a quarter of that.

Likely cause: if its first report is not answered within a second, `keep_shares` in
crates/node/src/steering/tenants/quotas.rs goes on with an empty `answered`. It so takes what it holds itself
for zero, `kept` protects nothing, and `set_quotas` trims to the even share at once.

--control pauses nobody.
"""

# Seconds: 10
# Needs: nothing

import time

import tensorkeel as tk
from keyed import blocks, count, keys
from scene import IS_CONTROL, NAMESPACE, exit_with, output_of

NAMES = [f"idle-{number}" for number in range(8)]


def main():
    with tk.LocalCluster(4, "128MiB", metadata_members=1, node_args=["--spare-copies", "never"]) as cluster:
        cache = cluster.connect(1).cache(NAMESPACE, tenant="acme")
        for name in NAMES:
            cache.open(name).append(keys(name, 4), blocks(keys(name, 4)))
        if not IS_CONTROL:
            cluster.pause(0)  # In a new cluster it owns the first shard.
        output_of(cluster, "tenants", "quota", "acme", "--memory", "64MiB", via=1)
        time.sleep(3)
        if not IS_CONTROL:
            cluster.resume(0)
        cluster.wait_ready()
        found = sum(count(cache.resolve(keys(name, 4))) for name in NAMES)
        print(f"under a new quota of 64 MiB, {found} of the tenant's 32 MiB are left")
        return found < 32


if __name__ == "__main__":
    exit_with(main)
