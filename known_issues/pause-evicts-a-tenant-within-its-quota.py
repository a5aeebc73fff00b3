"""A host that comes back after a pause of 20 s makes the drives evict sessions of a tenant that is within its
disk quota.

The drives are a fifth full, and nothing is appended.

Likely cause: the host's fragments have been made again elsewhere, and when it returns both copies count in
`Tenants::keep_shares` (crates/node/src/steering/tenants/quotas.rs). Every share shrinks at once, and
`Marks::enforce_quotas` (store/disk/marks.rs) evicts live sessions before the reconciler has erased the extra
copies. Growing from six hosts to eight, which cuts every chunk anew, did the same in one run.

The tenant has 60 MiB on the drives, with a quota of 62. In the control the quota is 128 MiB.
"""

# Seconds: 60
# Needs: nothing

import signal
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

        def are_whole():
            return all(cluster.on_disk(name, "--tenant", "acme")[0] == 4 for name in names)

        if not are_whole():
            raise NoScene("some sessions were lost before the pause")
        pauses = 0
        for host in ("n4", "n3", "n2"):
            pauses += 1
            cluster.process[host].send_signal(signal.SIGSTOP)
            time.sleep(20)
            cluster.process[host].send_signal(signal.SIGCONT)
            time.sleep(12)
            if not are_whole():
                break
        lost = sum(readable(cluster.cache("n0", tenant="acme"), name) < 4 for name in names)
        print(
            f"after {pauses} pauses of one host, {lost} of 90 sessions are lost, "
            f"on drives {max(cluster.fill())}% full"
        )
        return int(lost > 0)


if __name__ == "__main__":
    exit_with(main)
