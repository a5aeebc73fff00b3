"""One engine changes a block of another engine's tenant, and that engine's view of it changes.

Cause: each engine is given a writable descriptor of the whole arena, and a block is hashed only
when it is resolved.

The control leaves the write out.
"""

# Seconds: 5
# Needs: nothing

import contextlib
import mmap
import multiprocessing
import os

import tensorkeel as tk
from arena import descriptor_of
from scene import (
    IS_CONTROL,
    KIB,
    MIB,
    NAMESPACE,
    exit_with,
    local_cluster,
    require,
)


def rewrite(socket, data):
    client = tk.connect(socket)
    client.cache("other").open("own").append([b"key"], [bytes(MIB)])
    with contextlib.suppress(PermissionError), mmap.mmap(int(descriptor_of("self").name), 0) as arena:
        if (at := arena.find(data, 0)) >= 0 and not IS_CONTROL:
            arena[at : at + 7] = b"changed"


def main():
    with local_cluster(1, "4MiB") as cluster:
        session, sound = cluster.connect(0).cache(NAMESPACE, tenant="acme").open("chat"), os.urandom(4 * KIB)
        session.append([b"key"], [sound])
        view = session.resolve()
        other = multiprocessing.get_context("spawn").Process(target=rewrite, args=(cluster.socket(0), sound))
        other.start()
        other.join()
        require(other.exitcode == 0, "the other engine failed")
        is_wrong = any(block.data != sound for block in view)
    print("the view has the other engine's bytes" if is_wrong else "the view has no wrong byte")
    return int(is_wrong)


if __name__ == "__main__":
    exit_with(main)
