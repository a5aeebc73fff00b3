"""Two ranks of one engine resolve the same keys in one turn, and get parts of different versions of the
blocks.

Two hosts have computed the same prompt, with other bytes, as GPUs do. This host's session has its first four
blocks, and the other host's all eight. Nothing is written while a new turn's ranks resolve, one after the
other. Rank 0 gets the local four and then the remote ones. That fetch makes the remote session local, so rank
1 gets all eight from that. The engine so runs on blocks that nobody wrote, and the turn's append is
`Unavailable` on both.

Likely cause: `Searches` (crates/node/src/ranks/searches.rs) gives a rank that comes over 5 ms late a search
of its own, and `follow_leads` (crates/node/src/prefixes/search.rs) prefers the longest local match, which the
first rank's search has changed. Only `check_agreement` notices, at the append.

--control has both hosts compute the same bytes.
"""

# Seconds: 5
# Needs: nothing

from concurrent.futures import ThreadPoolExecutor

import tensorkeel as tk
from keyed import keys
from scene import IS_CONTROL, NAMESPACE, exit_with, require


def main():
    with tk.LocalCluster(3, "64MiB", metadata_members=1) as cluster, ThreadPoolExecutor(2) as threads:
        there, here = (
            [cluster.connect(host).cache(NAMESPACE, rank=rank, ranks=2, engine="e") for rank in range(2)]
            for host in (0, 1)
        )
        prompt, local = keys("prompt", 8), b"R" if IS_CONTROL else b"L"
        list(threads.map(lambda rank: rank.open("remote").append(prompt, [b"R"] * 8), there))
        list(threads.map(lambda rank: rank.open("local").append(prompt[:4], [local] * 4), here))

        views = [rank.turn("new").resolve(prompt) for rank in here]
        require(all(len(view) >= 4 for view in views), "the prompt was not found")
        differing = sum(one.version != other.version for one, other in zip(*views, strict=False))
        parts = [b"".join(block.data for block in view).decode() for view in views]
        print(f"the ranks got {parts[0]} and {parts[1]}: {differing} blocks have different versions")
        return differing > 0


if __name__ == "__main__":
    exit_with(main)
