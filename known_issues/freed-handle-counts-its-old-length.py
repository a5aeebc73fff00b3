"""A freed handle counts `missed` by its old length if its node died before it heard that a change had landed.

docs/semantics.md, "Handles": "A resolve gives a prefix of the handle's blocks and counts the rest as
`missed`", and "A handle's blocks include those of its `Unconfirmed` change, from the moment that it lands."

Sessions of 12 blocks are replaced by one block while the other hosts are paused, so the calls are
`Unconfirmed`. Their host is killed, and then some land. One of those is freed, and its handle should miss
that one block.
"""

# Seconds: 20

import contextlib

import tensorkeel as tk
from scene import NAMESPACE, NoScene, append, exit_with, until


def main():
    with tk.LocalCluster(hosts=3, memory="64MiB", metadata_members=1, node_args=["--lease=10s"]) as cluster:
        cache, other = (cluster.connect(host).cache(NAMESPACE) for host in (0, 1))
        sessions = {f"agent-{number}": cache.open(f"agent-{number}") for number in range(12)}
        for name, session in sessions.items():
            append(session, name, range(12), 64)
        for host in (1, 2):
            cluster.pause(host)
        for session in sessions.values():
            with contextlib.suppress(tk.Unconfirmed, tk.Unavailable):
                session.append([b"new"], [b"new"], at=0, truncate=True, timeout=0.2)
        cluster.kill(0)
        for host in (1, 2):
            cluster.resume(host)
        cluster.restart(0)

        def is_back():
            with contextlib.suppress(tk.Error):
                return cache.open("probe") is not None

        until("the engine has reconnected", is_back)
        landed = next((name for name in sessions if len(other.open(name)) == 1), None)
        if landed is None:
            raise NoScene("no change has landed")
        other.free(landed)
        with sessions[landed].resolve() as blocks:
            print(f"a handle of 1 block gives {len(blocks)} and misses {blocks.missed} after a free")
            return int(len(blocks) + blocks.missed != 1)


if __name__ == "__main__":
    exit_with(main)
