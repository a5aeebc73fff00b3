"""A late rank's stream ends early, marked `shed`, although the first rank's versions are all local and
pinned.

The first 4 blocks of a prompt were put here, a session here has 8, and one elsewhere 11, each in its own
versions. Nothing changes. Rank 0 streams 11 blocks, and rank 1 only 4. The release gave rank 1 other versions
instead, which also exits with 1. (By reading: the adapters use streams, and `Context` in
python/tensorkeel/engines/context.py takes `shed` for overload. Without a session that rank alone then does
not save, so the others' put would wait out its timeout.)

Cause: only a stream's first batch goes through `Searches::search_apart` (crates/node/src/ranks/searches.rs).
For later ones `agree_on_batch` cuts, without searching for the earlier versions.

--control resolves instead of streaming.
"""

# Seconds: 5
# Needs: nothing

from concurrent.futures import ThreadPoolExecutor

from keyed import keys
from scene import IS_CONTROL, NAMESPACE, exit_with, local_cluster, require


def find(rank, prompt):
    batches = [rank.resolve(prompt)] if IS_CONTROL else list(rank.stream(prompt).batches())
    return b"".join(block.data for batch in batches for block in batch).decode(), batches[-1].shed


def attempt(threads, here, there, name):
    prompt = keys(name, 11)
    list(threads.map(lambda rank: rank.open(f"remote-{name}").append(prompt, [b"R"] * 11), there))
    list(threads.map(lambda rank: rank.open(f"local-{name}").append(prompt[:8], [b"L"] * 8), here))
    list(threads.map(lambda rank: rank.put(prompt[:4], [b"P"] * 4), here))
    return [find(rank, prompt) for rank in here]


def main():
    with local_cluster(3) as cluster, ThreadPoolExecutor(2) as threads:
        here, there = (
            [cluster.connect(host).cache(NAMESPACE, rank=it, ranks=2, engine=f"e{host}") for it in range(2)]
            for host in (0, 1)
        )
        for number in range(20):
            first, late = attempt(threads, here, there, str(number))
            require(len(first[0]) == 11, "the prompt was not found")
            if first != late:
                break
        print(f"prompt {number}: the ranks' blocks and `shed` are {first} and {late}")
        return int(first != late)


if __name__ == "__main__":
    exit_with(main)
