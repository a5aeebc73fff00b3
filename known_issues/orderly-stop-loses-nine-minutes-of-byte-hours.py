"""After etcd was away for 15 s, a SIGTERM four minutes later loses nine minutes of every node's byte-hours.

The tenant's reading falls to 0, so a bill by subtraction is negative. It takes a little over nine minutes.

Cause: `Tenants::write_usage` tries a failed write again only after five more minutes, and a stop does not
write what the first shard's owner has gathered.

In the control etcd stays up.
"""

# Seconds: 550
# Needs: nothing

import json
import time

from operated_cluster import Cluster
from scene import IS_CONTROL, NAMESPACE, block, exit_with


def main():
    with Cluster(4, "--lease", "2s") as c:
        began = time.monotonic()
        name = json.loads(c[0].get("/api/v1/overview")[1])["shards"][0]["owner"]
        owner, client = (
            next(it for it in c.nodes if it.name == name),
            next(it for it in c.nodes if it.name != name).connect(),
        )
        client.cache(NAMESPACE, tenant="acme").open("s").append([b"k"], [block("s", 0)])

        def read():
            return client.tenants()[0]["byte_hours"]["memory"]

        def at(seconds):
            return time.sleep(max(0, began + seconds - time.monotonic()))

        at(290)
        if not IS_CONTROL:
            c.etcd.kill()
            at(305)
            c.start_etcd()
        at(545)
        before = read()
        code = owner.stop()
        c.start(nodes=[owner])
        minutes = 9 * (before - read()) / before
        print(f"exit {code}; the reading fell from {before} to {read()}: {minutes:.1f} minutes are lost")
        return int(minutes > 6.5)


if __name__ == "__main__":
    exit_with(main)
