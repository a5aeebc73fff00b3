"""A fork loses blocks although other hosts could take it.

docs/policies.md: a node waits for a migration before it evicts, if "another node can take an idle session".

Three hosts of 64 MiB. A session of 40 MiB has two forks, and another session appends 36 MiB on their host.
One of the three moves, which frees nothing, and the others are evicted. `--control` has no fork.
"""

# Seconds: 10

import sys

import tensorkeel as tk
from scene import NAMESPACE, append, block, exit_with

FORKS = [] if "--control" in sys.argv else ["fork-0", "fork-1"]


def main():
    options = {"metadata_members": 1, "node_args": ["--spare-copies=never"]}
    with tk.LocalCluster(3, "64MiB", **options) as cluster:
        caches = {f"host-{host}": cluster.connect(host).cache(NAMESPACE) for host in range(3)}
        cache = caches["host-0"]
        append(cache.open("parent"), "parent", range(40))
        for fork in FORKS:
            cache.fork("parent", fork)
        keys = [f"new/{index}".encode() for index in range(36)]
        cache.open("new").append(keys, [block("new", index) for index in range(36)])
        cache.free("new")
        left = {name: len(caches[cache.home(name)].read(name)) for name in ["parent", *FORKS]}
        print(f"of 40 blocks, these are left: {left}")
        return int(min(left.values()) < 40)


exit_with(main)
