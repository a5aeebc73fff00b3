"""A node that is cut off serves put blocks after their namespace's drop, and does not mark them `stale`.

The drop succeeds without a word about that node. It goes on for as long as the cut lasts, although the node
has heard neither a peer nor etcd for many seconds. `--erase` shows the same after `tenants erase`, which does
name it.

Cause: a local hit by key asks nobody, and `sessions::farewells` gives up on a silent member.

In the control the node is not cut off.
"""

# Seconds: 30
# Needs: nothing

import sys
import time

import tensorkeel as tk
from scene import IS_CONTROL, NAMESPACE, block, command, exit_with, local_cluster, require

ERASES = "--erase" in sys.argv


def main():
    keys = [f"key-{index}".encode() for index in range(8)]
    with local_cluster(4) as cluster:
        writer, reader = (
            cluster.connect(it).cache(NAMESPACE, tenant="acme" if ERASES else None) for it in (0, 3)
        )
        writer.put(keys, [block("secret", key, 4096) for key in keys])
        require(len(reader.resolve(keys)) == 8, "the put was not found")
        if not IS_CONTROL:
            cluster.isolate(3)
        time.sleep(3)
        words = ("tenants", "erase", "acme") if ERASES else ("namespaces", "drop", NAMESPACE)
        done = command(cluster, 0, *words)
        print(done.stdout, done.stderr)
        if done.returncode:
            require(not IS_CONTROL, "the command failed")
            print("the command was not acknowledged")
            return 0
        time.sleep(20)
        try:
            with reader.resolve(keys) as blocks:
                found, is_stale = len(blocks), blocks.stale
        except tk.Unavailable:
            found, is_stale = 0, False
    print(
        f"20 s after `{' '.join(words[:2])}` succeeded, "
        f"host-3 served {found} of 8 blocks with stale={is_stale}"
    )
    return int(found > 0 and not is_stale)


if __name__ == "__main__":
    exit_with(main)
