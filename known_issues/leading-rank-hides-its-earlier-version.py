"""A rank that is two searches behind gets the version of the first rank's second search for both.

Cause: `Sightings` (crates/node/src/ranks/sightings.rs) keeps one version for each key.
"""

# Seconds: 5
# Needs: nothing

import tensorkeel as tk
from scene import BINARY, NAMESPACE, exit_with


def main():
    with tk.LocalCluster(hosts=1, binary=BINARY, memory="16MiB", metadata_members=1) as cluster:
        client = cluster.connect(0)
        writer = client.cache(NAMESPACE)
        ranks = [client.cache(NAMESPACE, rank=rank, ranks=2, engine="e", any_ranks=True) for rank in range(2)]
        writer.open("old").append([b"key"], [b"aa"])
        held = ranks[0].resolve([b"key"])
        writer.free("old")
        writer.open("new").append([b"key"], [b"bb"])
        ranks[0].resolve([b"key"])
        parts = [[bytes(block.data) for block in view] for view in (held, ranks[1].resolve([b"key"]))]
    print(f"for the first request the ranks have {parts}")
    return int(parts == [[b"a"], [b"b"]])


if __name__ == "__main__":
    exit_with(main)
