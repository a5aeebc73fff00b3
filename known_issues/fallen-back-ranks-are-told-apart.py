"""Ranks that have fallen back together get different answers to one append: `unsaved` for one, versions for
the other.

The shard of the first key is silent when rank 0 appends, and answers when rank 1 does, within rank 0's
timeout. Rank 0 has returned no versions by then, but its part still waits, and the put lands. If only ranks
that have saved go on to save the next blocks, as in `Context.save`, rank 1 then waits out its timeout in a
healthy cluster. Also in the release.

Cause: `Turn::put` (crates/client/src/turn/mod.rs) still has each rank ask `IsDown` alone. `ranks::fallbacks`
covers only opens and appends.

--control has both ranks append while the shard is silent.
"""

# Seconds: 15
# Needs: nothing

import time
from concurrent.futures import ThreadPoolExecutor

from scene import IS_CONTROL, NAMESPACE, exit_with, local_cluster, require


def append(turn):
    return len(turn.append([turn.name.encode()], [b"part"], at=0, timeout=15)), turn.unsaved


def main():
    with local_cluster(5) as cluster, ThreadPoolExecutor(80) as threads:
        names = [name for name in map(str, range(400)) if cluster.owner_of(NAMESPACE, name) == 1][:40]
        ranks = [cluster.connect(0).cache(NAMESPACE, rank=it, ranks=2, engine="e") for it in range(2)]
        cluster.metadata.pause()
        cluster.pause(1)
        first, late = (list(threads.map(rank.turn, names)) for rank in ranks)
        calls = [threads.map(append, turns) for turns in ([first, late] if IS_CONTROL else [first])]
        time.sleep(2)
        cluster.resume(1)
        cluster.metadata.resume()
        require(all(turn.fell_back for turn in first + late), "not all turns have fallen back")
        time.sleep(2)
        if not IS_CONTROL:
            calls.append(threads.map(append, late))
        pairs = list(zip(*calls, strict=True))
        require(any(unsaved for (_, unsaved), _ in pairs) or not IS_CONTROL, "no key's shard was down")
        apart = [(one, other) for one, other in pairs if one != other]
        print(
            f"{len(apart)} of {len(pairs)} appends gave the ranks different (versions, unsaved): {set(apart)}"
        )
        return int(bool(apart))


if __name__ == "__main__":
    exit_with(main)
