"""Ranks get parts of different versions of a block, if their engine saves another request between their
searches.

An engine has computed a prompt for request A, and so has another host meanwhile. Request B has the same
prompt. Rank 0 resolves it, and gets the other host's version. A's save, made on other threads, then lands.
Rank 1 resolves, and gets A's version, with no miss. Each rank asks once, nothing is freed, and rank 0's
version is local and pinned.

Cause: `Searches::note_write` (crates/node/src/ranks/searches.rs) forgets the sightings of all keys written,
even those for which a rank is `ahead`. "None of them is then still to find its keys" is false with two
requests under way.

--control has A's save land before both searches.
"""

# Seconds: 5
# Needs: nothing

from concurrent.futures import ThreadPoolExecutor

from keyed import keys
from scene import IS_CONTROL, NAMESPACE, exit_with, local_cluster, require


def main():
    with local_cluster(3) as cluster, ThreadPoolExecutor(2) as threads:
        there, here = (
            [cluster.connect(host).cache(NAMESPACE, rank=it, ranks=2, engine=f"e{host}") for it in range(2)]
            for host in (0, 1)
        )
        prompt = keys("prompt", 8)
        first = [rank.turn("a") for rank in here]
        require(not any(len(turn.resolve(prompt)) for turn in first), "the prompt is there already")
        list(threads.map(lambda rank: rank.open("remote").append(prompt, [b"R"] * 8), there))

        def save():
            list(threads.map(lambda turn: turn.append(prompt, [b"L"] * 8, at=0), first))

        if IS_CONTROL:
            save()
        views = [here[0].turn("b").resolve(prompt)]
        if not IS_CONTROL:
            save()
        views.append(here[1].turn("b").resolve(prompt))
        require(len(views[0]) == 8, "the prompt was not found")
        print("the ranks got", [b"".join(block.data for block in view).decode() for view in views])
        return int(any(one.version != other.version for one, other in zip(*views, strict=False)))


if __name__ == "__main__":
    exit_with(main)
