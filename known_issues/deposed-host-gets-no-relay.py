"""A session is missed on a host that has just lost its shards, although a third host reaches it and the
reader.

docs/semantics.md: "Two hosts that cannot reach each other talk through a third that reaches both".

Host 0 of eight is cut from all others but one, and those read sessions that live there. A short lease makes
sure that it loses its shards first. Cause: a reader waits only a tenth of a second for such a host, which
ends before a helper is sought. In the control the lease is long, so that it keeps its shards.
"""

# Seconds: 15
# Needs: nothing

import time
from concurrent.futures import ThreadPoolExecutor

from keyed import readable, store
from scene import IS_CONTROL, KIB, NAMESPACE, exit_with, local_cluster

READERS = range(1, 7)


def misses(delay):
    options = {"lease": 3 if IS_CONTROL else 0.15, "node_args": ["--spare-copies=never"]}
    with local_cluster(8, "16MiB", **options) as cluster, ThreadPoolExecutor(len(READERS)) as pool:
        names = [it for it in map("agent-{}".format, range(200)) if cluster.owner_of(NAMESPACE, it) == 7]
        home, *caches = (cluster.connect(host).cache(NAMESPACE) for host in (0, *READERS))
        for name in names:
            store(home, name, 1, KIB)
        cluster.partition([0], READERS)
        time.sleep(delay)
        found = list(pool.map(readable, caches, names))
        print(f"  {delay} s after the cut, the readers got {found}")
        return found.count(0)


def main():
    missed = any(map(misses, (0.15, 0.2, 0.12, 0.25) * 2))
    print("a session was missed" if missed else "no session was missed")
    return int(missed)


if __name__ == "__main__":
    exit_with(main)
