"""A new fork loses the blocks that it inherited, if its parent is freed while the fork's shard is down.

docs/semantics.md of 0.1.0: bytes "are missed when every node that had them has died, is silent [...], or has
evicted them." Here no holder fails, and the drives are nearly empty.

A host is paused during its fork, which lands. The owner of the fork's shard is paused too, and the parent is
freed. Later the owner resumes, and the forker is killed. Cause: the fork has not claimed its chunks, and a
census waits only 30 s for a silent shard. In the control the forker is paused three seconds later.
"""

# Seconds: 60
# Needs: nothing

import time
from concurrent.futures import ThreadPoolExecutor

import tensorkeel as tk
from disk_cluster import group
from keyed import readable, store
from scene import (
    IS_CONTROL,
    KIB,
    NAMESPACE,
    NoScene,
    exit_with,
    fragments,
    local_cluster,
    require,
    until,
    within,
)

HOSTS = range(7)


def answers(cache):
    try:
        return cache.sessions() is not None
    except tk.Error:
        return False


def main():
    options = {"disk": "32MiB", "lease": 3, "node_args": ["--repair-after=1h"]}
    with local_cluster(len(HOSTS), "16MiB", **options) as cluster:

        def named(prefix, fits):
            for name in (f"{prefix}-{number}" for number in range(500)):
                members = [int(it.removeprefix("host-")) for it in group(cluster, 0, name)]
                if fits(members):
                    return name, members
            raise NoScene("no shard has the right members")

        cache = cluster.connect(0).cache(NAMESPACE)
        store(cache, "probe", 4, 64 * KIB)
        until("it is written", lambda: sum(fragments(cluster, HOSTS)) == 4)
        holders = [host for host in HOSTS if fragments(cluster, [host]) == [1]]
        others = set(HOSTS) - set(holders) - {0}
        fork, members = named("fork", lambda it: it[0] in others and len(others & set(it)) > 1)
        owner, forker = [host for host in members if host in others][:2]
        parent, _ = named("parent", lambda it: it[0] in others - {owner, forker})
        store(cache, parent, 4, 64 * KIB)
        until("it is written", lambda: sum(fragments(cluster, holders)) == 8)
        # Until a holder has heard every shard once, it erases nothing.
        cache.free("probe")
        until("the probe is erased", lambda: time.sleep(1) or sum(fragments(cluster, holders)) == 4, 150)

        forking = cluster.connect(forker).cache(NAMESPACE)
        cluster.pause(owner)
        ThreadPoolExecutor(1).submit(forking.fork, parent, fork, timeout=300)
        time.sleep(0.7)
        if not IS_CONTROL:
            cluster.pause(forker)
        cluster.resume(owner)
        time.sleep(0.3)
        require(cache.home(fork), "the fork has not landed")
        if IS_CONTROL:
            time.sleep(3)
            cluster.pause(forker)
        cluster.pause(owner)
        time.sleep(5)
        cache.free(parent)
        began = time.monotonic()
        within(lambda: time.sleep(1) or not any(fragments(cluster, holders)), 130)
        down = time.monotonic() - began
        cluster.kill(forker)
        cluster.resume(owner)
        until("the shard answers", lambda: answers(cache))
        within(lambda: readable(cache, fork) == 4, 10)
        left = readable(cache, fork)
    print(f"after its shard was down for {down:.0f} s, {left} of the fork's 4 blocks can be read")
    return int(left < 4)


if __name__ == "__main__":
    exit_with(main)
