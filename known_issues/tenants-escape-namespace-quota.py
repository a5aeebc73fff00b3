"""A namespace's quota does not bind its tenants, and freeing all that it lists leaves their sessions.

Cause: each tenant has a namespace of its own, which the quota and the listing leave out. The control names no
tenant.
"""

# Seconds: 5
# Needs: nothing

import time

from keyed import readable, store
from scene import (
    IS_CONTROL,
    MIB,
    NAMESPACE,
    exit_with,
    local_cluster,
)


def main():
    with local_cluster(1, "64MiB") as cluster:
        client, names = cluster.connect(0), [f"chat-{number}" for number in range(16)]
        plain, cache = client.cache(NAMESPACE), client.cache(NAMESPACE, tenant=None if IS_CONTROL else "acme")
        plain.set_quota(4 * MIB)
        time.sleep(2)
        for name in names:
            store(cache, name, 1, MIB)
        held = sum(readable(cache, name) for name in names)
        print(f"{held} MiB are held at a quota of 4, and {len(plain.sessions())} sessions are listed")
    return int(held > 4)


if __name__ == "__main__":
    exit_with(main)
