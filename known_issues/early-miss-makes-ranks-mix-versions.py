"""Two ranks that make the very same searches get different versions, unmarked, although the first rank's
version is still there. It only takes that one rank has missed the keys in an earlier search.

docs/ranks.md: for 15 s, a rank that searches by keys gets the version that an earlier rank has found. Ranks
may find prefixes of different lengths.

Cause: `Sightings::note` counts only keys that were found. If blocks arrive between two ranks' searches, the
late rank has a lead from then on, and rank 0's next search makes them seem even. So `forget` drops the
sightings when the engine saves another session with those keys, although rank 1 is still to find them.
In the control the blocks arrive before the first search.
"""

# Seconds: 5
# Needs: nothing

from concurrent.futures import ThreadPoolExecutor

from scene import IS_CONTROL, NAMESPACE, exit_with, local_cluster, require

PROMPT = [b"key-%d" % position for position in range(8)]


def store(caches, name, part, length):
    with ThreadPoolExecutor(2) as pool:
        list(pool.map(lambda cache: cache.open(name).append(PROMPT[:length], [part] * length), caches))


def found_by(cache):
    with cache.resolve(PROMPT) as view:
        return b"".join(block.data for block in view)


def main():
    with local_cluster(1) as cluster:
        ranks, others = (
            [cluster.connect(0).cache(NAMESPACE, rank=rank, ranks=2, engine=name) for rank in range(2)]
            for name in ("engine", "other")
        )
        if IS_CONTROL:
            store(others, "one", b"1", 4)
        earlier = [found_by(ranks[0])]
        if not IS_CONTROL:
            store(others, "one", b"1", 4)
        earlier.append(found_by(ranks[1]))

        first = found_by(ranks[0])
        store(ranks, "two", b"2", 8)
        second = found_by(ranks[1])
    print(f"the ranks find {earlier} in one search, and {[first, second]} in the next")
    require(first == b"1111", "rank 0 has not found the first version")
    return int(b"2" in second[:4])


if __name__ == "__main__":
    exit_with(main)
