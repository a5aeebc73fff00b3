"""After rot in a session that takes over half of the memory, storing it again keeps getting `Full`.

The cause has not been traced. The control frees the session first.
"""

# Seconds: 10
# Needs: nothing

import contextlib
import time

import tensorkeel as tk
from arena import rot
from keyed import blocks, keys
from scene import (
    IS_CONTROL,
    KIB,
    NAMESPACE,
    exit_with,
    local_cluster,
    until,
)


def main():
    with local_cluster(1, "16MiB") as cluster:
        cache, names = cluster.connect(0).cache(NAMESPACE), keys("chat", 151)
        data = blocks(names, 64 * KIB)
        cache.open("chat").append(names[:150], data[:150])
        for block in data[:150]:
            rot(cluster, 0, block)

        def is_noticed():
            with cache.open("chat").resolve() as view:
                return view.missed > 0

        with contextlib.suppress(tk.Miss):
            cache.open("chat").resolve(verify=True).release()
        until("the node has noticed the rot", is_noticed)
        if IS_CONTROL:
            cache.free("chat")
        for _ in range(4):
            session = cache.open("chat")
            with session.resolve() as view, contextlib.suppress(tk.Full):
                session.append(names[len(view) :], data[len(view) :], at=len(view), truncate=True)
                print("the session was stored again")
                return 0
            time.sleep(1)
    print("four appends in a row got Full")
    return 1


if __name__ == "__main__":
    exit_with(main)
