"""Ranks miss most of a prompt that is whole in their host's memory, however often all search again.

All ranks have found a prompt in one session, and are done with it. That session is rewound to two blocks.
Another has all eight, in other versions. Ranks that are over 5 ms apart now get two blocks, not marked
`shed`, for 15 to 45 s, while `prefix_len` says eight. No rank holds the old versions. The release gives
eight.

Cause: `Searches::search_apart` (crates/node/src/ranks/searches.rs) asks for earlier versions even if no rank
is `ahead`, and keeps the exact search's result if it gains one block. The sightings beyond its end are never
replaced, and `cut` never marks it.

--control frees the first session instead of rewinding it.
"""

# Seconds: 8
# Needs: nothing

import time
from concurrent.futures import ThreadPoolExecutor

from keyed import keys
from scene import IS_CONTROL, NAMESPACE, exit_with, local_cluster, require


def main():
    with local_cluster(1) as cluster, ThreadPoolExecutor(2) as threads:
        ranks, others = (
            [cluster.connect(0).cache(NAMESPACE, rank=it, ranks=2, engine=name) for it in range(2)]
            for name in "ef"
        )
        prompt = keys("prompt", 8)

        def find(rank):
            with rank.resolve(prompt) as view:
                return len(view), view.shed

        list(threads.map(lambda rank: rank.open("one").append(prompt, [b"1"] * 8), ranks))
        require([find(rank) for rank in ranks] == [(8, False)] * 2, "the prompt was not found")
        list(threads.map(lambda rank: rank.open("two").append(prompt, [b"2"] * 8), others))
        if IS_CONTROL:
            ranks[0].free("one")
        else:
            list(threads.map(lambda rank: rank.open("one").truncate(2), ranks))
        for _ in range(5):
            found = [find(rank) for rank in ranks]
            print(f"prefix_len {ranks[0].prefix_len(prompt)}; blocks and `shed` of each rank: {found}")
            time.sleep(0.5)
        return int(any(count < 8 for count, _ in found))


if __name__ == "__main__":
    exit_with(main)
