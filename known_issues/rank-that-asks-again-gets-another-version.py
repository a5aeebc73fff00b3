"""A rank that repeats a search alone can get another version than the other ranks hold.

Rank 0 has found a block, which is then freed and stored anew with other bytes. Rank 1 misses it, once.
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
        views = [held, *(ranks[1].resolve([b"key"]) for _ in range(2))]
        parts = [[bytes(block.data) for block in view] for view in views]
    print(f"rank 0 holds {parts[0]}, and rank 1 finds {parts[1]} and then {parts[2]}")
    return int([b"b"] in parts)


if __name__ == "__main__":
    exit_with(main)
