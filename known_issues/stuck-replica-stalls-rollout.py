"""A replica that can get nothing from the holders must not hold up the replicas behind it, which can.

docs/how-weights-work.md: a replica that is stuck loses its place, and "Every peer fails: the replica falls
back on the holders". crates/protocol/src/fanout/replica.rs: "a replica completes as long as it can reach one
holder of each shard".

No fault is injected here.
1. staging/m@1 is published. An engine on one host begins to load it.
2. The same files are published as prod/m@1 from another host, and staging/m@1 is deleted. The engine keeps
   its handle, and its node can never get the rest.
3. An engine on another host loads prod/m@1, whose two holders are up and intact. It should get it.
The control is the same load once the first engine has let go.
"""

# Seconds: 55

import os
import sys
import time

import tensorkeel as tk
from scene import MIB

FILES = {f"{index:02}.bin": os.urandom(2 * MIB) for index in range(16)}


def holders(cluster):
    return {h for h in range(cluster.hosts) if list(cluster.data_dir(h).glob("weights-1/*/*"))}


def load(cluster, host, seconds):
    began = time.monotonic()
    try:
        with cluster.connect(host).weights("prod/m", "1", timeout=seconds) as weights:
            assert all(bytes(weights.shards[name]) == data for name, data in FILES.items())
        return True, f"loaded in {time.monotonic() - began:.1f} s"
    except tk.Error as error:
        return False, f"{type(error).__name__} after {time.monotonic() - began:.0f} s: {error}"


with tk.LocalCluster(6, "128MiB", link_rate="16MiB", metadata_members=1) as cluster:
    admin = cluster.connect(0)

    cluster.connect(0).publish("staging/m", "1", FILES)
    staging = holders(cluster)
    free = [h for h in range(6) if h not in staging]
    for _attempt in range(8):  # The second holder is drawn at random. It is to be another than staging's.
        before = {h: set(cluster.data_dir(h).glob("weights-1/*")) for h in range(6)}
        cluster.connect(free[0]).publish("prod/m", "1", FILES)
        prod = {h for h in range(6) if set(cluster.data_dir(h).glob("weights-1/*")) - before[h]}
        if not prod & staging:
            break
        admin.delete_version("prod/m", "1")
        time.sleep(1)
    else:
        sys.exit(2)
    first, second = [h for h in range(6) if h not in staging | prod]

    early = cluster.connect(first).weights("staging/m", "1", wait=False)
    admin.delete_version("staging/m", "1")
    time.sleep(3)

    done, text = load(cluster, second, 40)
    early.release()
    del early
    time.sleep(1)
    control, control_text = load(cluster, second, 20)
    print("control, once the other host's engine has let go:", control_text)
    print("prod/m@1 while another host waits for the deleted staging/m@1:", text)
    sys.exit(2 if not control else 0 if done else 1)
