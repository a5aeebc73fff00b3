"""A tenant whose sessions are pinned holds a multiple of its memory quota for ever, without any fault.

The tenant has 32 MiB, and stores one pinned session of 28 MiB on each of four hosts. The first attempts
get `Full`, but a repeat succeeds within a minute, and it ends with 112 MiB. A quota holds for the whole
cluster (N6), and beside pinned sessions "writers get `Full` instead" (docs/policies.md).

Cause: `MemoryShare::of` in crates/protocol/src/shares.rs grants `for_refused`, up to the whole quota, on
the assumption that the other nodes will evict. No report says what cannot be evicted, and `is_exceeded`
does not stop the grant. Since efb9d4fd.

--control pins nothing.
"""

# Seconds: 220
# Needs: nothing

import time

import tensorkeel as tk
from keyed import store
from scene import IS_CONTROL, MIB, NAMESPACE, exit_with, local_cluster, output_of

QUOTA = 32


def main():
    with local_cluster(4, "128MiB") as cluster:
        output_of(cluster, "tenants", "quota", "acme", "--memory", f"{QUOTA}MiB")
        time.sleep(2)
        for host in range(4):
            cache, name = cluster.connect(host).cache(NAMESPACE, tenant="acme"), f"agent-{host}"
            cache.open(name)
            if not IS_CONTROL:
                cache.pin(name)
            for _ in range(100):
                try:
                    store(cache, name, 28, MIB)
                    break
                except tk.Full:
                    time.sleep(1)
        time.sleep(30)
        held = cluster.connect(0).tenants()[0]["memory_bytes"] // MIB
        print(f"30 s after its last call, the tenant holds {held} MiB under a quota of {QUOTA}")
        return int(held > QUOTA)


if __name__ == "__main__":
    exit_with(main)
