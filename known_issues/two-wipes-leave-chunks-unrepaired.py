"""After two hosts come back with empty drives, some fragments are not made again for as long as engines go on
writing.

Nine hosts with 6+2 have 900 small chunks, and ample room. Two are wiped, and start 2 s apart. Repair ends in
seconds, but often leaves up to a tenth of the chunks one fragment short. Nothing logs that, and all nodes are
ready. When two other hosts fail, well after `repair_after`, those sessions are lost. This is probably what
the known issue "When two hosts fail at once, a few blocks are missed" comes from, and
journal/recovered-lists.md blames on slow repair.

Cause, read: `Target::maker` in crates/protocol/src/disk/reconcile.rs chooses by lot among the nodes that have
a fragment now. If a survivor makes only the first newcomer's fragment, since the second does not answer it
yet, the lot may pass to that newcomer, and all others then `Wait` for it. But its one pass over the stripe
may have ended before the fragment came, and its check asks only the next holder. `Last::has_drifted` in
passes.rs calls for another pass only once the tallies have stood still for 10 s, or after ten minutes. The
control proves that last part: without the trickle of writes, all is mended.
"""

# Seconds: 70
# Needs: nothing

import itertools
import random
import time

from disk_cluster import Cluster
from keyed import block
from scene import IS_CONTROL, exit_with, until

HOSTS = {f"h{i}": ["--memory=2MiB", "--cache-disk=32MiB", "--cache-disk-rate=3MB"] for i in range(9)}
PATIENCE = 45  # seconds after the kill. `repair_after` is 30, and copying everything takes about one.


def main():
    with Cluster(HOSTS) as cluster:
        caches, names, end = {host: cluster.cache(host) for host in HOSTS}, [], time.monotonic() + 180

        def write():
            for cache in caches.values():
                names.append(name := f"s{len(names)}")
                cache.open(name).append([name.encode()], [block(name.encode(), 50_000)])

        def lacking():
            return 8 * len(names) - sum(cluster.status(host)["disk"]["fragments"] for host in HOSTS)

        for _ in range(100):
            write()
            time.sleep(0.1)
        until("every chunk has eight fragments", lambda: not lacking())
        for wipes in itertools.count(1):
            two, killed = random.sample(list(HOSTS), 2), time.monotonic()
            cluster.kill(*two, wipe=True)
            time.sleep(random.uniform(1, 3))
            cluster.start(two[0])
            time.sleep(2)
            cluster.start(two[1])
            cluster.ready()
            while (short := lacking()) > 0 and time.monotonic() < killed + PATIENCE:
                write() if not IS_CONTROL else None
                time.sleep(2)
            print(
                f"  {two} wiped: {max(short, 0)} fragments lacked after {time.monotonic() - killed:.0f} s",
                flush=True,
            )
            if short > 0:
                break
            if time.monotonic() > end:
                print(f"all fragments were made again after each of {wipes} wipes")
                return 0
        two = random.sample(sorted(set(HOSTS) - set(two)), 2)
        cluster.kill(*two, wipe=True)
        cluster.start(*two)
        cluster.ready()
        time.sleep(3)
        lost = sum(not len(caches[two[0]].turn(name).resolve([name.encode()])) for name in names)
    print(
        f"{short} fragments still lacked {PATIENCE} s after wipe {wipes}; "
        f"losing two other hosts then lost {lost} of {len(names)} sessions"
    )
    return 1


if __name__ == "__main__":
    exit_with(main)
