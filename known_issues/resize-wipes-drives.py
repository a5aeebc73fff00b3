"""A rolling restart that raises `cache_disk` deletes what is on every host's drives.

docs/disks.md: at a restart a node's "files are used again, as far as the directory still lists them".
docs/policies.md: "a rolling restart, one host at a time, misses no block if the others have room". No
document says that a new size, or one more folder in `cache_dirs`, discards the files.

Sessions are written and evicted from memory. Each host gets SIGTERM and starts again with more disk, the next
as soon as the cluster is ready, as docs/runbook.md says. The control keeps the size.
"""

# Seconds: 35

import os
import tempfile
import time

import tensorkeel as tk
from scene import BINARY, NAMESPACE, NoScene, append, exit_with, push_out, readable, terminate, written

MEMORY_MIB, SESSIONS, BLOCKS = 8, 20, 2


def run(new_size):
    with tempfile.TemporaryDirectory() as folder:

        def configure(size):
            with open(f"{folder}/next", "w") as wrapper:
                wrapper.write(f'#!/bin/bash\nexec {BINARY} "${{@/#--cache-disk=*/--cache-disk={size}}}"\n')
            os.chmod(f"{folder}/next", 0o755)
            os.rename(f"{folder}/next", f"{folder}/tensorkeel")

        configure("128MiB")
        options = {
            "memory": f"{MEMORY_MIB}MiB",
            "disk": "128MiB",
            "metadata_members": 1,
            "binary": f"{folder}/tensorkeel",
        }
        with tk.LocalCluster(hosts=5, **options) as cluster:
            names = [f"agent-{number}" for number in range(SESSIONS)]
            for number, name in enumerate(names):
                append(cluster.connect(number % 5).cache(NAMESPACE).open(name), name, range(BLOCKS))
                written(cluster, number % 5)
            for host in range(5):
                push_out(cluster, host, MEMORY_MIB)
            configure(new_size)
            for host in range(5):
                terminate(cluster, host)
                cluster.restart(host)
                cluster.wait_ready()
            time.sleep(5)
            return SESSIONS * BLOCKS - sum(readable(cluster, 0, name) for name in names)


def main():
    if run("128MiB"):
        raise NoScene("the control missed blocks")
    missed = run("256MiB")
    print(
        f"{missed} of {SESSIONS * BLOCKS} blocks were lost when cache_disk was doubled (none at the same "
        f"size)"
    )
    return 1 if missed else 0


if __name__ == "__main__":
    exit_with(main)
