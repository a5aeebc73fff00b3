"""A key "is found from any host as soon as `put` returns, if it is asked for after the earlier keys of
that put" (docs/semantics.md).

Steps: a session on host 1 has a prompt of two blocks. Host 0 puts the prompt and six more blocks in one
call. Host 1 resolves all eight keys at once. With `--control` there is no session.

Exits 1 if blocks are missed, and 0 if none is.
"""

# Seconds: 5

import sys

import tensorkeel as tk
from scene import NAMESPACE, append, block, exit_with

ROUNDS = 20


def main():
    short = 0
    with tk.LocalCluster(3, "64MiB", metadata_members=1) as cluster:
        writer, reader = (cluster.connect(host).cache(NAMESPACE) for host in range(2))
        for name in (f"s{number}" for number in range(ROUNDS)):
            keys = [f"{name}/{i}".encode() for i in range(8)]
            if "--control" not in sys.argv:
                append(reader.open(name), name, range(2), 4096)
            writer.put(keys, [block(name, i, 4096) for i in range(8)])
            with reader.resolve(keys) as blocks:
                short += len(blocks) < len(keys)
    print(f"{short} of {ROUNDS} resolves missed blocks of a put that had returned")
    return int(short > 0)


if __name__ == "__main__":
    exit_with(main)
