"""A turn whose session has lost its bytes finds nothing, although all of its keys are in its own host's
memory.

A session has the first 10 blocks of a prompt of 100, and its home restarts. Another host has put all 100.
There, `turn.prefix_len` says 100 and `cache.resolve` gives 100, as does a turn of a new name. The session's
own `turn.resolve` and `turn.stream` give none, and count only 10 as missed. So after a host's crash each of
its conversations computes even the common system prompt again.

Likely cause: `is_exhausted` in crates/client/src/turn/mod.rs lets a turn go on by keys only if the session
missed nothing, since keys "would lead back to the holders that have failed". They lead to other holders too.

--control frees the session before the turn.
"""

# Seconds: 5
# Needs: nothing

import tensorkeel as tk
from keyed import blocks, count, keys
from scene import IS_CONTROL, NAMESPACE, exit_with, require


def main():
    with tk.LocalCluster(4, "64MiB", metadata_members=1) as cluster:
        there, here = (cluster.connect(host).cache(NAMESPACE) for host in (0, 1))
        prompt = keys("prompt", 100)
        there.turn("agent").append(prompt[:10], blocks(prompt[:10], 1024), at=0)
        here.put(prompt, blocks(prompt, 1024))
        cluster.restart(0)
        cluster.wait_ready()
        if IS_CONTROL:
            here.free("agent")

        require(count(here.resolve(prompt)) == 100, "the put is not found by its keys")
        turn = here.turn("agent")
        require(not turn.fell_back, "the turn has fallen back")
        expected, streamed, view = (
            turn.prefix_len(prompt),
            len(list(turn.stream(prompt))),
            turn.resolve(prompt),
        )
        print(
            f"of 100 local blocks the turn's prefix_len says {expected}, its stream gives {streamed}, "
            f"and its resolve {len(view)} with {view.missed} missed"
        )
        return min(streamed, count(view)) < 100


if __name__ == "__main__":
    exit_with(main)
