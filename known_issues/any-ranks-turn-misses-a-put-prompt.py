"""A turn with `any_ranks` misses a whole prompt that is local, if its session was begun without the flag.

Two ranks without the flag have begun a session. Four with it have put the prompt, and `cache.resolve` finds
it. Their turn of that session rightly misses the foreign blocks, but never goes on by keys: 0 of 8. The
release gave 8. It has the same last step as the known turn-stops-at-its-sessions-miss, but nothing is lost or
down.

Cause: `Blocks::new` (crates/client/src/blocks.rs) now counts those blocks as missed, where they used to
diverge, and `is_exhausted` (crates/client/src/turn/mod.rs) takes a miss for holders that have failed.

--control has the turn in a new session.
"""

# Seconds: 5
# Needs: nothing

from concurrent.futures import ThreadPoolExecutor

from keyed import keys
from scene import IS_CONTROL, NAMESPACE, exit_with, local_cluster, require


def main():
    with local_cluster(1) as cluster, ThreadPoolExecutor(4) as threads:
        client, prompt = cluster.connect(0), keys("prompt", 8)
        two = [client.cache(NAMESPACE, rank=it, ranks=2, engine="two") for it in range(2)]
        four = [client.cache(NAMESPACE, rank=it, ranks=4, engine="four", any_ranks=True) for it in range(4)]
        list(threads.map(lambda rank: rank.open("agent").append(prompt[:4], [b"abcd"] * 4), two))
        list(threads.map(lambda rank: rank.put(prompt, [b"ab"] * 8), four))
        require(len(four[0].resolve(prompt)) == 8, "the put is not found")
        found = [len(rank.turn("new" if IS_CONTROL else "agent").resolve(prompt)) for rank in four]
        print(f"of 8 blocks, the ranks' turns find {found}")
        return int(found != [8] * 4)


if __name__ == "__main__":
    exit_with(main)
