"""A lifetime must end on time if the session's home and shard are well, whatever becomes of other shards.

docs/policies.md: "A session with a lifetime is freed once its home has not used it for that long, up to a
second late."

Host 0 is the home of 400 sessions. Two other hosts die together, which strands the shards of one of them.
Sessions of the shards that still answer are then given a lifetime of 1 s, and are looked for 15 s later. In
the control no host dies.
"""

# Seconds: 40

import contextlib
import os
import re
import signal
import sys
import time

import tensorkeel as tk

HOSTS = 6


def outstay(strand: bool) -> tuple[int, int]:
    with tk.LocalCluster(hosts=HOSTS, memory="32MiB", metadata_members=1) as cluster:
        keys = {host: int(re.search(r"id=(\w+)#", cluster.log(host))[1], 16) for host in range(HOSTS)}
        ring = sorted(keys, key=keys.get)
        owner, backup = (ring[(ring.index(0) + step) % HOSTS] for step in (3, 4))
        cache, names = cluster.connect(0).cache("m"), [f"agent-{i}" for i in range(400)]
        for name in names:
            cache.open(name).append([b"k"], [name.encode()])
        well = [name for name in names if cluster.owner_of("m", name) not in (owner, backup)][:100]
        if strand:
            for host in (owner, backup):
                os.kill(cluster.pid(host), signal.SIGSTOP)
            for host in (owner, backup):
                cluster.kill(host)
            time.sleep(2)
        for name in well:
            cache.expire(name, 1)
        time.sleep(15)
        left = 0
        for name in well:
            with contextlib.suppress(tk.Miss):
                left += bool(cache.home(name))
        return left, len(well)


def main() -> int:
    if outstay(strand=False)[0]:
        print("lifetimes did not end in the control")
        return 2
    left, of = outstay(strand=True)
    print(
        f"{left} of {of} sessions in healthy shards were still there 14 s after their lifetime; none in the "
        f"control"
    )
    return 1 if left else 0


sys.exit(main())
