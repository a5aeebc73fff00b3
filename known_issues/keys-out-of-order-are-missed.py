"""Blocks that were put on another host are missed if their keys are asked for in another order.

Ten blocks are put. Once a second host finds each of their keys alone, its `prefix_len([k5, k0])` says 2, and
its `resolve([k5, k0])` gives none: a plain miss, not marked `shed`. The blocks arrive just after that answer,
so a later call finds them. Shuffled, reversed and rotated lists fare alike. There is no fault.

Likely cause: `Search::request` in crates/node/src/prefixes/follow.rs files a chunk under the position of its
first key, and under that of the wanted key in its middle only if the query lacks the first. `follow_chains`
then waits only for chunks that are filed up to the next position, so it ends without this one.

--control asks for [k0, k5].
"""

# Seconds: 5
# Needs: nothing

import tensorkeel as tk
from keyed import blocks, count, keys
from scene import IS_CONTROL, NAMESPACE, exit_with, until


def main():
    with tk.LocalCluster(3, "64MiB", metadata_members=1) as cluster:
        there, here = (cluster.connect(host).cache(NAMESPACE) for host in (0, 1))
        stored = keys("document", 10)
        there.put(stored, blocks(stored, 4096))
        until("each key is found alone", lambda: all(here.prefix_len([key]) for key in stored))
        asked = [stored[0], stored[5]] if IS_CONTROL else [stored[5], stored[0]]
        expected, found = here.prefix_len(asked), count(here.resolve(asked))
        print(f"of 2 stored keys, prefix_len says {expected} and resolve gives {found}")
        return found < 2


if __name__ == "__main__":
    exit_with(main)
