"""A prune deletes a version that is open on a node whose link came back for a moment between two prunes.

Close to the README's wording of prune-deletes-copied-weights, but this node never told any prune that it was
unused.

Cause: pruning.rs assumes that a silent node "cannot have loaded a later one", but `await_return` only polls,
and misses a short return. In the control the link stays up for 4 s.
"""

# Seconds: 30
# Needs: nothing

import time

import tensorkeel as tk
from scene import BINARY, IS_CONTROL, block, exit_with


def main():
    with tk.LocalCluster(4, "64MiB", metadata_members=1, binary=BINARY) as c:
        client, engine = c.connect(0), c.connect(3)

        def publish(v):
            return client.publish("m", str(v), {"w": block("w", v, 1 << 16)})

        publish(0)
        c.isolate(3)
        for v in range(1, 9, 2):
            client.prune("m", keep_last=1)
            publish(v)
            c.heal()
            t = time.monotonic()
            with engine.weights("m", str(v)):
                if IS_CONTROL:
                    time.sleep(4)
                print(time.monotonic() - t)
                c.isolate(3)
                publish(v + 1)
                deleted = client.prune("m", keep_last=1)
                print(f"host-3 has {v} open; the prune deleted {deleted}")
                if str(v) in deleted:
                    return 1
        return 0


if __name__ == "__main__":
    exit_with(main)
