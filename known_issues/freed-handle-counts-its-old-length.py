"""A handle whose last change was `Unconfirmed` counts `missed` by its old length once its session is freed.

docs/semantics.md, "Handles": "A resolve gives a prefix of the handle's blocks and counts the rest as
`missed`", and "A handle's blocks include those of its `Unconfirmed` change, from the moment that it lands."

A session of 12 blocks is replaced by one block while the other hosts are paused, so the call is
`Unconfirmed`. It lands. The session is then freed, and the handle should miss that one block.
"""

# Seconds: 10

import tensorkeel as tk
from scene import NAMESPACE, NoScene, append, exit_with, until


def main():
    with tk.LocalCluster(hosts=3, memory="64MiB", metadata_members=1, node_args=["--lease=10s"]) as cluster:
        cache = cluster.connect(0).cache(NAMESPACE)
        session = cache.open("agent")
        append(session, "agent", range(12), 64)
        for host in (1, 2):
            cluster.pause(host)
        try:
            session.append([b"new"], [b"new"], at=0, truncate=True, timeout=0.5)
            raise NoScene("the change was confirmed")
        except tk.Unconfirmed:
            for host in (1, 2):
                cluster.resume(host)

        def look():
            with session.resolve() as blocks:
                return len(blocks), blocks.missed

        until("the change has landed", lambda: look() == (1, 0))
        cache.free("agent")
        given, missed = look()
        print(f"a handle of 1 block gives {given} and misses {missed} after a free")
        return int(given + missed != 1)


if __name__ == "__main__":
    exit_with(main)
