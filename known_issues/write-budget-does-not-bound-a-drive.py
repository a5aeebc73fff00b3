"""`cache_write_budget` bounds what a node's engines append, and not what its drives are given.

With transient hosts, whose sessions go to the others' drives, those take a multiple of their budget for as
long as the load lasts, although every node has the same setting. Here eight transient hosts beside four
others triple the wear.

Likely cause: only `Writer::affords` (crates/node/src/store/disk/writer.rs) charges the budget, on the node
that appends. `Holder::write` charges nothing, so neither do repairs, drains or cutting anew.

The rate is the kernel's count for each holder, over a minute after the credit of 70 s has been used up. The
control has no transient hosts.
"""

# Seconds: 125
# Needs: nothing

import pathlib
import time

from disk_cluster import Cluster, hosts
from keyed import store
from scene import IS_CONTROL, KIB, exit_with

BUDGET = 100 * KIB


def main():
    holders = hosts(4, "--memory=32MiB", "--cache-disk=16MiB", f"--cache-write-budget={BUDGET}")
    transient = {f"t{i}": [*holders["n0"], "--transient"] for i in range(0 if IS_CONTROL else 8)}
    with Cluster(holders | transient, initial=4) as cluster:

        def io(host):
            return pathlib.Path(f"/proc/{cluster.process[host].pid}/io").read_text()

        def written():
            return sum(int(io(host).split("\nwrite_bytes:")[1].split()[0]) for host in holders) / 4

        caches, step = {host: cluster.cache(host) for host in cluster.flags}, 0
        for _ in range(2):
            began, before = time.monotonic(), written()
            while time.monotonic() - began < 60:
                for host, cache in caches.items():
                    store(cache, f"{host}-{step // 16}", 2, 128 * KIB, first=step % 16 * 2)
                step += 1
                time.sleep(0.5)
        factor = (written() - before) / (time.monotonic() - began) / BUDGET
        print(f"each host's drives took {factor:.1f} times their budget")
        return int(factor > 1.5)


if __name__ == "__main__":
    exit_with(main)
