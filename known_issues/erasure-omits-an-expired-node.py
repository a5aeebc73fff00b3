"""`tenants erase` reports a complete erasure while a node that it could not reach goes on serving the tenant.

A host is cut off for longer than `expire_after`, and its engines go on. The erasure then prints "Erased it"
and names nobody. That host serves the tenant's blocks afterwards, not marked `stale`, and keeps them on its
drives for as long as it is away. A host that is switched off for over an hour is left out in the same way. A
little earlier, the same command would have named it.

Likely cause: `Tenants::tell_all` in crates/node/src/steering/tenants/erasure.rs asks only the present
members, and `Catalog::expire` leaves no trace of a member that it removes.

In the control `expire_after` is an hour, so the host is still a member.
"""

# Seconds: 35
# Needs: nothing

import json
import subprocess
import time

import tensorkeel as tk
from scene import BINARY, IS_CONTROL, NAMESPACE, block, exit_with


def main():
    flags = ["--repair-after=2s", f"--expire-after={'1h' if IS_CONTROL else '5s'}"]
    with tk.LocalCluster(
        5, "64MiB", disk="32MiB", metadata_members=1, binary=BINARY, node_args=flags
    ) as cluster:
        cache = cluster.connect(4).cache(NAMESPACE, tenant="acme")
        keys = [b"key-%d" % index for index in range(4)]
        cache.put(keys, [block(key, 0, 65536) for key in keys])
        time.sleep(2)
        cluster.isolate(4)
        time.sleep(30)

        command = [BINARY, "--json", "tenants", "erase", "acme", "--socket", cluster.socket(0)]
        report = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout
        print("  tenants erase:", json.loads(report))
        try:
            with cache.resolve(keys) as blocks:
                served = len(blocks)
        except tk.Error:
            served = 0
    is_named = "host-4" in report
    print(
        f"host-4 serves {served} of 4 erased blocks, "
        f"and the erasure {'named' if is_named else 'did not name'} it"
    )
    return int(bool(served) and not is_named)


if __name__ == "__main__":
    exit_with(main)
