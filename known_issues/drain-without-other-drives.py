"""A drain erases its fragments and succeeds if no other host could open its drives.

docs/policies.md: "If the others have no room, it says so, and the command fails after `--stall-timeout`."

Only host 0 has a working cache folder. A session is on its drive only. The host is drained, and the session
is read.
"""

# Seconds: 5

import os
import tempfile

import tensorkeel as tk
from scene import BINARY, NAMESPACE, NoScene, append, drain, exit_with, push_out, readable, written

MEMORY_MIB, BLOCKS = 8, 4


def main():
    with tempfile.TemporaryDirectory() as folder:
        with open(f"{folder}/tensorkeel", "w") as wrapper:
            wrapper.write(
                f'#!/bin/sh\n[ "$3" = host-0 ] || set -- "$@" --cache-dirs=/dev/null/cache\nexec {BINARY} '
                f'"$@"\n'
            )
        os.chmod(f"{folder}/tensorkeel", 0o755)
        options = {
            "memory": f"{MEMORY_MIB}MiB",
            "disk": "256MiB",
            "metadata_members": 1,
            "binary": f"{folder}/tensorkeel",
        }
        with tk.LocalCluster(hosts=4, **options) as cluster:
            session = cluster.connect(0).cache(NAMESPACE).open("agent")
            append(session, "agent", range(BLOCKS))
            written(cluster, 0)
            push_out(cluster, 0, MEMORY_MIB)
            if session.prefix_len([f"agent/{index}".encode() for index in range(BLOCKS)]) != BLOCKS:
                raise NoScene("blocks were missing before the drain")
            is_drained = drain(cluster, 0, 1)
            missed = BLOCKS - readable(cluster, 1, "agent")
    print(f"the drain {'succeeded' if is_drained else 'failed'}, and {missed} of {BLOCKS} blocks were missed")
    return 1 if missed else 0


if __name__ == "__main__":
    exit_with(main)
