"""An append that one host refuses makes another host evict the tenant's sessions, far below its quota.

The tenant has 48 MiB, and holds 24 MiB on one host. On a second host an engine retries an append of 60 MiB,
which can never fit, and gets `Full` each time. On the first host, appends of one byte then evict whole
sessions. The tenant ends with a sixth of its quota. There is no fault, and no standby.

Likely cause: `Memory::excess` in crates/node/src/store/memory/quotas.rs notes a refused call as demand,
without a bound. `keep_shares` (crates/node/src/steering/tenants/quotas.rs) then leaves the first host only
what it holds. So each further byte evicts a chunk, and the next round lowers its share to what is left.

--control leaves the refused appends out.
"""

# Seconds: 15
# Needs: nothing

import contextlib
import time

import tensorkeel as tk
from keyed import blocks, count, keys
from scene import IS_CONTROL, MIB, NAMESPACE, exit_with, output_of, require

NAMES = [f"idle-{number}" for number in range(6)]


def main():
    with tk.LocalCluster(3, "128MiB", metadata_members=1, node_args=["--spare-copies", "never"]) as cluster:
        here, there = (cluster.connect(host).cache(NAMESPACE, tenant="acme") for host in (0, 1))

        def found():
            return sum(count(here.resolve(keys(name, 4))) for name in NAMES)

        for name in NAMES:
            here.open(name).append(keys(name, 4), blocks(keys(name, 4)))
        output_of(cluster, "tenants", "quota", "acme", "--memory", "48MiB")
        time.sleep(3)
        require(found() == 24, "blocks are missed already")

        large = blocks(keys("large", 60))
        for key in keys("small", 15):
            with contextlib.suppress(tk.Full):
                if not IS_CONTROL:
                    there.open("large").append(keys("large", 60), large)
            with contextlib.suppress(tk.Full):
                here.open("small").append([key], [b"1"])
            time.sleep(0.4)
        held = cluster.connect(0).tenants()[0]["memory_bytes"] // MIB
        print(
            f"after 15 more bytes, {found()} of 24 idle blocks are left, "
            f"and the tenant holds {held} of 48 MiB"
        )
        return found() < 24


if __name__ == "__main__":
    exit_with(main)
