"""A rank that is one request behind gets another version than the first rank, unmarked, if its search comes
within 5 ms of that rank's next one. The first rank's version is still there.

docs/ranks.md: for 15 s, a rank that searches by keys gets the version that an earlier rank has found. If the
earlier rank has since found another, it misses, marked `shed`.

Cause: `Searches::search` joins rank 0's second search with rank 1's first, and as `readers.are_all()` it
skips the sightings. In the control the two searches are 100 ms apart.
"""

# Seconds: 5
# Needs: nothing

import time
from concurrent.futures import ThreadPoolExecutor

from scene import IS_CONTROL, NAMESPACE, exit_with, local_cluster, require

PROMPT = [b"key-%d" % position for position in range(8)]


def found_by(cache):
    with cache.resolve(PROMPT) as view:
        return b"".join(block.data for block in view)


def main():
    with local_cluster(1) as cluster, ThreadPoolExecutor(2) as pool:
        ranks, others = (
            [cluster.connect(0).cache(NAMESPACE, rank=rank, ranks=2, engine=name) for rank in range(2)]
            for name in ("engine", "other")
        )
        list(pool.map(lambda cache: cache.open("one").append(PROMPT[:4], [b"1"] * 4), others))
        first = [found_by(ranks[0])]
        list(pool.map(lambda cache: cache.open("two").append(PROMPT, [b"2"] * 8), others))
        ahead = pool.submit(found_by, ranks[0])
        time.sleep(0.1 * IS_CONTROL)
        late = [found_by(ranks[1])]
        first.append(ahead.result())
        late.append(found_by(ranks[1]))
    print(f"for two requests, rank 0 finds {first} and rank 1 finds {late}")
    require(first[0] == b"1111", "rank 0 has not found the first version")
    return int(any(one and other and one[0] != other[0] for one, other in zip(first, late, strict=True)))


if __name__ == "__main__":
    exit_with(main)
