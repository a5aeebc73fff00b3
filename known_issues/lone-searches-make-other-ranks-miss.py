"""After one rank has searched alone, the other misses a prompt that is here, marked `shed`, up to 15 times in
a row, although all ranks search again each time and the first finds it.

docs/ranks.md: any rank may resolve; a rank gets the version that an earlier rank has found; after a miss, let
all ranks search again. docs/semantics.md: bytes are missed only if their nodes have lost them.

Cause: `Sightings::note` takes lone searches for a lead that the other rank must catch up on, and refuses it a
new version until `answers` reaches that lag. Joint repeats do not shrink the lag, and `forget` no longer
clears it when the engine stores the keys anew. In the control both ranks make the early searches.
"""

# Seconds: 5
# Needs: nothing

from concurrent.futures import ThreadPoolExecutor

from scene import IS_CONTROL, NAMESPACE, exit_with, local_cluster

PROMPT = [b"key-%d" % position for position in range(8)]


def found_by(cache):
    with cache.resolve(PROMPT) as view:
        return len(view)


def main():
    with local_cluster(1) as cluster, ThreadPoolExecutor(2) as pool:
        ranks = [cluster.connect(0).cache(NAMESPACE, rank=rank, ranks=2, engine="e") for rank in range(2)]
        list(pool.map(lambda cache: cache.open("one").append(PROMPT, [b"1"] * 8), ranks))
        for cache in (ranks if IS_CONTROL else ranks[:1]) * 10:
            found_by(cache)
        ranks[0].free("one")
        list(pool.map(lambda cache: cache.open("two").append(PROMPT, [b"2"] * 8), ranks))
        rounds = [[found_by(cache) for cache in ranks] for _ in range(12)]
    print("blocks that the ranks find, round by round:", rounds)
    return int(any(found != [8, 8] for found in rounds[1:]))


if __name__ == "__main__":
    exit_with(main)
