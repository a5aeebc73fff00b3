"""A lifetime that is set after a move ends under a view that the former home still holds.

docs/policies.md: "A view counts as use, also if the session has been moved from under it."

An engine views a session on its home. The session moves, and is then given a lifetime of 3 s. In the control
it has that lifetime before it moves.
"""

# Seconds: 20

import time

import tensorkeel as tk
from scene import BINARY, NAMESPACE, NoScene, append, exit_with


def main():
    with tk.LocalCluster(hosts=3, memory="32MiB", metadata_members=1, binary=BINARY) as cluster:
        former, later = (cluster.connect(host).cache(NAMESPACE) for host in range(2))
        views = []
        for name in ("control", "late"):
            append(session := former.open(name), name, range(2), 4096)
            views.append(session.resolve())
            if name == "control":
                former.expire(name, 3)
            former.move(name, to="host-1")
        later.expire("late", 3)
        time.sleep(8)
        left = [it["session"]["name"] for it in later.sessions()]
    if "control" not in left:
        raise NoScene("the control was freed")
    print(f"after 8 s under their views, these are left: {left}")
    return int("late" not in left)


if __name__ == "__main__":
    exit_with(main)
