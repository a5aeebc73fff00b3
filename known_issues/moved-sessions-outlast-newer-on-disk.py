"""At a tenant's disk quota, old sessions that memory's policy has moved push newer ones off the drives.

One host writes 240 sessions, none of which is used again, under a disk quota for about 60. The drives end
up with some 35 of the oldest, and only half of the newest 50. "On the drives its idlest sessions go first"
(docs/tenants.md; D6), and "a move, a prefetch or a drain is no use" (docs/policies.md).

Cause: the full host moves its idlest sessions away, which the drives have evicted. Their new home writes
them again (`Sessions::backfill_if_gained` in crates/node/src/sessions/unwritten.rs), and they count as
just used. That path does not ask `Inventory::is_worth_evicting_for`, as a repair does (read, not traced).

--control has enough memory, so nothing moves.
"""

# Seconds: 75
# Needs: nothing

import time

from disk_cluster import Cluster, hosts
from keyed import store
from scene import IS_CONTROL, KIB, exit_with


def main():
    with Cluster(hosts(3, f"--memory={128 if IS_CONTROL else 32}MiB", "--cache-disk=48MiB")) as cluster:
        cluster.command("n0", "tenants", "quota", "acme", "--disk", "24MiB").check_returncode()
        cache, names = cluster.cache("n0", tenant="acme"), [f"chat-{i}" for i in range(240)]
        for name in names:
            store(cache, name, 2, 128 * KIB)
            time.sleep(0.15)
        time.sleep(20)
        kept = [cluster.on_disk(name, "--tenant", "acme")[0] == 2 for name in names]
        old, newest = sum(kept[:140]), sum(kept[-50:])
        print(f"the drives have {old} of the oldest 140 sessions, and {newest} of the newest 50")
        return int(old > 5 and newest < 50)


if __name__ == "__main__":
    exit_with(main)
