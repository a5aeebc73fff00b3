"""A session is used and moved, and its former home at once crashes and restarts. The use is forgotten.

docs/policies.md: a session with a lifetime "is freed once its home has not used it for that long". A former
home reports its uses at its next pass, about a second later, and the owner does not ask a dead one.
In the control the kill comes three seconds after the move.
"""

# Seconds: 45
# Needs: nothing

import sys
import time

from scene import NAMESPACE, append, exit_with, local_cluster, require

LIFETIME, USED_AT, ASKED_AT = 30, 22, 40


def main():
    with local_cluster(4) as cluster:
        home, other = (cluster.connect(host).cache(NAMESPACE) for host in (0, 1))
        session = home.open("agent")
        append(session, "agent", range(2))
        home.expire("agent", LIFETIME)
        began = time.monotonic()
        time.sleep(USED_AT)
        with session.resolve() as blocks:
            require(len(blocks) == 2, "the session was gone before its use")
        home.move("agent", to="host-1")
        if "--control" in sys.argv:
            time.sleep(3)
        cluster.kill(0)
        cluster.restart(0)
        time.sleep(max(0, began + ASKED_AT - time.monotonic()))
        is_freed = not other.sessions()
        require(time.monotonic() < began + USED_AT + LIFETIME, "the steps took longer than the lifetime")
        print(f"{ASKED_AT - USED_AT} s after its use, the session is freed: {is_freed}")
        return int(is_freed)


if __name__ == "__main__":
    exit_with(main)
