"""An append to a fork evicts the fork's own first blocks, if its parent has been read since.

docs/semantics.md: a node "never evicts [...] a session to make room for that session's next blocks".

A fork that fills three quarters of memory appends half as much again as is free. That must be `Full`, as it
is in the control, where nobody reads the parent.
"""

# Seconds: 5

import contextlib

import tensorkeel as tk
from scene import BINARY, NAMESPACE, NoScene, append, exit_with


def run(reads_parent):
    with tk.LocalCluster(hosts=1, memory="16MiB", metadata_members=1, binary=BINARY) as cluster:
        cache = cluster.connect(0).cache(NAMESPACE)
        append(cache.open("parent"), "fork", range(12))
        fork = cache.fork("parent", "fork")
        if reads_parent:
            cache.read("parent").release()
        with contextlib.suppress(tk.Full):
            append(fork, "fork", range(12, 18))
        with fork.resolve() as blocks:
            return blocks.missed


def main():
    if run(reads_parent=False):
        raise NoScene("the control missed blocks")
    missed = run(reads_parent=True)
    print(f"the fork misses {missed} blocks after its own append (none in the control)")
    return 1 if missed else 0


if __name__ == "__main__":
    exit_with(main)
