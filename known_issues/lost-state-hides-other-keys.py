"""A turn misses keys in its host's memory if its session has lost a block that the prompt does not have.

A hybrid's session has 10 blocks and a state, and its home restarts. The next turn's host has the 10 blocks,
and all 30 of the prompt from a put. `turn.prefix_len` says 30, and the turn finds 10. Likewise a turn with
a wholly new prompt finds 0.

docs/semantics.md: "A turn looks in other sessions for the keys that its own lacks". This is no part of a
lost chunk.

Cause: `Sessions::agreeing` (crates/node/src/sessions/comparing.rs) stops at a lost chunk with another id,
although its `first_key` shows that the prompt has diverged there, so that any version would do.

In the control the home does not restart.
"""

# Seconds: 10
# Needs: nothing

import time

from keyed import blocks, count, keys
from scene import IS_CONTROL, KIB, NAMESPACE, exit_with, local_cluster


def main():
    with local_cluster(4) as cluster:
        there, here = (cluster.connect(host).cache(NAMESPACE) for host in (0, 1))
        prompt, session = keys("prompt", 30), there.open("agent")
        session.append(prompt[:10], blocks(prompt[:10], KIB))
        here.read("agent").release()
        session.append([b"state"], blocks([b"state"], KIB), state=1)
        here.put(prompt, blocks(prompt, KIB))
        if not IS_CONTROL:
            cluster.restart(0)
            cluster.wait_ready()
        time.sleep(2)
        turn = here.turn("agent")
        expected, found = turn.prefix_len(prompt), count(turn.resolve(prompt))
    print(f"the turn expects {expected} blocks, and finds {found}")
    return int(found < 30)


if __name__ == "__main__":
    exit_with(main)
