"""Ranks that make the same two reads of a session get two versions of a block in the second.

Rank 0 is ahead. Its first read comes before a block is appended, and rank 1's after that. The block is
replaced between their second reads. Rank 1 should then miss it, and is given the new version.

Cause: `Agreement::read` in ranks/agreement.rs counts a read only for the positions that the session then
lists, and a `Miss` not at all. So rank 1's first read passes for the fellow of rank 0's second.

In the control the block is appended before all reads.
"""

# Seconds: 5
# Needs: nothing

from scene import IS_CONTROL, NAMESPACE, exit_with, local_cluster


def read(cache):
    with cache.read("chat") as view:
        return [bytes(block.data) for block in view]


def main():
    with local_cluster(1, "16MiB") as cluster:
        client = cluster.connect(0)
        ranks = [client.cache(NAMESPACE, rank=it, ranks=2, engine="e", any_ranks=True) for it in (0, 1)]
        session = client.cache(NAMESPACE).open("chat")
        session.append([b"prompt"], [b"pp"])
        if IS_CONTROL:
            session.append([b"key"], [b"aa"])
        read(ranks[0])
        if not IS_CONTROL:
            session.append([b"key"], [b"aa"])
        ahead = read(ranks[0])
        read(ranks[1])
        session.truncate(1)
        session.append([b"key"], [b"bb"])
        behind = read(ranks[1])
    print(f"their second reads give rank 0 {ahead}, and rank 1 {behind}")
    return int(ahead[: len(behind)] != behind)


if __name__ == "__main__":
    exit_with(main)
