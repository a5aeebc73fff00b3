"""A rank that searches alone can get another version than the other ranks have copied and released.

Rank 0 has copied a block, which is then freed and stored anew with other bytes. Rank 1 misses it, and repeats
its search alone. Other searches that not all ranks make, or make in another order, can end likewise.

Cause: the node sees the same calls as when rank 1 begins the next request, which must find the new version
(journal/one-version-for-all-ranks.md). In the control rank 0 keeps its view.
"""

# Seconds: 5
# Needs: nothing

import tensorkeel as tk
from scene import BINARY, IS_CONTROL, NAMESPACE, exit_with


def main():
    with tk.LocalCluster(hosts=1, binary=BINARY, memory="16MiB", metadata_members=1) as cluster:
        client = cluster.connect(0)
        writer = client.cache(NAMESPACE)
        ranks = [client.cache(NAMESPACE, rank=rank, ranks=2, engine="e", any_ranks=True) for rank in range(2)]
        writer.open("old").append([b"key"], [b"aa"])
        held = ranks[0].resolve([b"key"])
        copied = bytes(held[0].data)
        if not IS_CONTROL:
            held.release()
        writer.free("old")
        writer.open("new").append([b"key"], [b"bb"])
        views = [ranks[1].resolve([b"key"]) for _ in range(2)]
        parts = [[bytes(block.data) for block in view] for view in views]
    print(f"rank 0 has copied {copied}, and rank 1 finds {parts[0]} and then {parts[1]}")
    return int([b"b"] in parts)


if __name__ == "__main__":
    exit_with(main)
