"""An erasure that has reached every node is undone by a fork that had timed out before the erasure began.

Packets from h0 to h1 are lost for about 0.15 s, and TCP sends them again. Meanwhile an engine on h0 forks a
tenant's session with a timeout of 40 ms, and gets `Unconfirmed`. Only then the operator runs `tenants erase`.
It succeeds and names no node. Afterwards every host serves the tenant's earlier, acknowledged blocks as
confirmed, by their keys, and the forks are listed. It takes a few tries, since a relay may come first.

Likely cause: the erasure waits for the guards of `Tenants::admit`
(crates/node/src/steering/tenants/erasure.rs), which `Dispatcher::admit_and_route` drops when the CALL is
answered. The directory's request lives on after a timeout, in the link. `purge` looks only at copies, not at
busy locks, and no shard refuses a late create. Unlike the known `fork-outlives-erasure`, h0 answers both
rounds at once, and no call is under way.

`--control` loses the packets too, but lets them arrive before the erasure.
"""

# Seconds: 15
# Needs: root ip nsenter nft

import json
import time
from concurrent.futures import ThreadPoolExecutor

import tensorkeel as tk
from keyed import block
from networked_cluster import Cluster, exit_with, keys
from scene import IS_CONTROL, NoScene


def main():
    hosts, scenes = ["h0", "h1", "h2", "h3", "h4"], 0
    with Cluster("--initial-hosts=5", "--memory=32MiB") as cluster:
        for host in hosts:
            cluster.start(host)
        cluster.ready(*hosts)
        for tenant in (f"acme{index}" for index in range(5 if IS_CONTROL else 20)):
            time.sleep(2)
            cache, secret = cluster.cache("h0", tenant=tenant), keys("secret", 4)
            versions = cache.open("parent").append(secret, [block(key) for key in secret])

            def write(name, cache=cache, versions=versions):
                try:
                    cache.fork("parent", name, versions=versions, timeout=0.04)
                except tk.Unconfirmed:
                    return name
                except tk.Unavailable:
                    pass

            cluster.drop("h1", f"ip saddr {cluster.ip['h0']}")
            late = list(
                filter(None, ThreadPoolExecutor(24).map(write, [f"child{index}" for index in range(24)]))
            )
            if IS_CONTROL:
                cluster.drop("h1")
                time.sleep(1)
            erasure = cluster.command("h2", "--json", "tenants", "erase", tenant)
            cluster.drop("h1")
            print(
                f"{len(late)} calls had ended as Unconfirmed. The erasure said: "
                f"{' '.join((erasure.stdout + erasure.stderr).split())}"
            )
            if not late or erasure.returncode or json.loads(erasure.stdout)["unreachable"]:
                continue
            scenes += 1
            time.sleep(3)
            served = {}
            for host in hosts:
                views = [cluster.cache(host, tenant=tenant).resolve(it) for it in [secret]]
                served[host] = sum(len(view) for view in views if not view.stale)
            print(f"erased blocks that are served as confirmed: {served}; sessions: {len(cache.sessions())}")
            if any(served.values()):
                return 1
        if not scenes:
            raise NoScene("no write was unconfirmed before a complete erasure")
        return 0


if __name__ == "__main__":
    exit_with(main)
