"""Ranks that make the same calls in the same order get two versions of a block in one search by keys.

Both make a turn and then a search. The session is freed between their turns. So only rank 1's turn looks for
the key, which no caller can see or prevent. In the search that follows, rank 0 copies a block, which is freed
and stored anew. Rank 1 should miss it, and gets the new version.

Promise: docs/ranks.md, "A rank that is behind misses in the searches that the others have made". The known
`lone-search-mixes-a-released-version` needs ranks that make different calls.

Cause: `Agreement::search` counts the searches within a turn with all others (`Bindings::count`). But a turn
makes none, one or two, by what its handle lists (`Turn::continue_by_keys`). So rank 1 seems one ahead.

In the control the session is freed after both turns.
"""

# Seconds: 5
# Needs: nothing

from scene import IS_CONTROL, NAMESPACE, exit_with, local_cluster, require


def copied(view):
    with view:
        return [bytes(block.data) for block in view]


def main():
    with local_cluster(1, "16MiB") as cluster:
        client = cluster.connect(0)
        other = client.cache(NAMESPACE)
        ranks = [client.cache(NAMESPACE, rank=it, ranks=2, engine="e", any_ranks=True) for it in (0, 1)]
        other.open("chat").append([b"key"], [b"aa"])
        copied(ranks[0].turn("chat").resolve([b"key"]))
        if not IS_CONTROL:
            other.free("chat")
        copied(ranks[1].turn("chat").resolve([b"key"]))
        other.free("chat")

        other.open("old").append([b"key"], [b"aa"])
        first = copied(ranks[0].resolve([b"key"]))
        require(first, "rank 0 has missed the prompt")
        other.free("old")
        other.open("new").append([b"key"], [b"bb"])
        second = copied(ranks[1].resolve([b"key"]))
    print(f"in one search rank 0 has copied {first}, and rank 1 {second}")
    return int(len({*first, *second}) > 1)


if __name__ == "__main__":
    exit_with(main)
