"""With two requests for one prompt, ranks get parts of different versions, and no rank ever sees a miss.

Both ranks resolve the prompt for request A and then for B. Rank 0 is one request ahead. Before rank 1 reaches
B, the session that had the blocks is freed, and another has other versions. Unlike in the known
rank-that-asks-again-gets-another-version, nobody repeats a search or is told `shed`, so the manual's advice
cannot help.

Cause: `Sighting::ahead` (crates/node/src/ranks/sightings.rs) is a bit for each rank, and no count. Rank 1's
search for A clears it, although rank 0 has been answered twice.

--control leaves request A out.
"""

# Seconds: 5
# Needs: nothing

from concurrent.futures import ThreadPoolExecutor

from keyed import keys
from scene import IS_CONTROL, NAMESPACE, exit_with, local_cluster, require


def main():
    with local_cluster(1) as cluster, ThreadPoolExecutor(2) as threads:
        ranks = [cluster.connect(0).cache(NAMESPACE, rank=it, ranks=2, engine="e") for it in range(2)]
        prompt = keys("prompt", 4)
        list(threads.map(lambda rank: rank.open("one").append(prompt, [b"1"] * 4), ranks))
        list(threads.map(lambda rank: rank.open("two").append(prompt, [b"2"] * 4), ranks))
        if not IS_CONTROL:
            ranks[0].turn("a").resolve(prompt)
        views = [ranks[0].turn("b").resolve(prompt)]
        require(len(views[0]) == 4, "the prompt was not found")
        if not IS_CONTROL:
            require(len(ranks[1].turn("a").resolve(prompt)) == 4, "rank 1 has missed")
        ranks[0].free("one" if views[0][0].data == b"1" else "two")
        views.append(ranks[1].turn("b").resolve(prompt))
        print("for B the ranks got", [(b"".join(it.data for it in view), view.shed) for view in views])
        return int(any(one.version != other.version for one, other in zip(*views, strict=False)))


if __name__ == "__main__":
    exit_with(main)
