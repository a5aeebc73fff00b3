"""Once an engine turns `any_ranks` on, nothing that it appends to its old sessions can be found by keys.

Two ranks begin a session without the flag, and restart with it. Their turn's `prefix_len` is 0, yet its
resolve gives the old blocks, so they append after them. The session then has marked keys followed by plain
ones, for good. No engine finds any of it by keys, not even the writer, and four ranks with the flag miss it
all. The release stored it anew, and all found it.

Cause: `Part::own_key` (crates/core/src/engine/part.rs) now strips its own number's mark even for `any_ranks`,
but `stored_key` does not add it, so the client and the node disagree on whether the keys match.

--control has the flag on from the start.
"""

# Seconds: 5
# Needs: nothing

from concurrent.futures import ThreadPoolExecutor

from keyed import keys
from scene import IS_CONTROL, NAMESPACE, exit_with, local_cluster

PROMPT = keys("prompt", 8)


def serve(rank):
    turn = rank.turn("agent")
    expected, found = turn.prefix_len(PROMPT), len(turn.resolve(PROMPT))
    turn.append(PROMPT[found:], [b"abcd"] * (8 - found), at=found)
    return expected, found


def main():
    with local_cluster(1) as cluster, ThreadPoolExecutor(2) as threads:
        old, new, four = (
            [
                cluster.connect(0).cache(NAMESPACE, rank=it, ranks=n, engine=name, any_ranks=flag)
                for it in range(n)
            ]
            for name, n, flag in [("old", 2, IS_CONTROL), ("new", 2, True), ("four", 4, True)]
        )
        list(threads.map(lambda rank: rank.open("agent").append(PROMPT[:4], [b"abcd"] * 4), old))
        print("prefix_len and resolve of the turn:", list(threads.map(serve, new)))
        found = [len(new[0].resolve(PROMPT)), len(four[0].resolve(PROMPT)), len(four[0].read("agent"))]
        print(f"of 8 blocks, the writer by keys, four ranks by keys, and four ranks by name find {found}")
        return int(found != [8] * 3)


if __name__ == "__main__":
    exit_with(main)
