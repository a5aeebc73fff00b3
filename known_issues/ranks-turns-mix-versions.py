"""The ranks of one turn get two versions of a block, although they make the same calls and keep their views.

Rank 0 begins a turn, and finds the prompt by its key. A retry of the request on another host stores the
prompt in the session. Rank 1 begins the same turn a moment later, and is given that host's bytes.

Cause: `Opens::join` in ranks/opens.rs drops an open that has been superseded, so rank 1 opens again and gets
another list. And ranks/agreement.rs binds no view of a handle, "since all ranks have one handle".

In the control both ranks have begun the turn before the other host stores.
"""

# Seconds: 5
# Needs: nothing

from scene import IS_CONTROL, NAMESPACE, exit_with, local_cluster, require


def main():
    with local_cluster(3, "16MiB") as cluster:
        here, there = (cluster.connect(host) for host in (0, 1))
        ranks = [here.cache(NAMESPACE, rank=it, ranks=2, engine="e", any_ranks=True) for it in (0, 1)]
        here.cache(NAMESPACE).open("earlier").append([b"key"], [b"aa"])
        first = ranks[0].turn("chat").resolve([b"key"])
        require(len(first) == 1, "rank 0 has missed the prompt")
        begun = ranks[1].turn("chat") if IS_CONTROL else None
        there.cache(NAMESPACE).open("chat").append([b"key"], [b"bb"])
        second = (begun or ranks[1].turn("chat")).resolve([b"key"])
        parts = [bytes(block.data) for view in (first, second) for block in view]
    print(f"the ranks hold the parts {parts}")
    return int(len(set(parts)) > 1)


if __name__ == "__main__":
    exit_with(main)
