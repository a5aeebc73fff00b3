"""Once full drives have evicted a session that is still in memory, its blocks are never written again,
however much it is used, moved or pinned afterwards.

All its later appends are written behind that hole, and are of no use. It gets no standby copy either. So a
clean stop (or, with --kill, its home's death) loses all of the busiest sessions, a pinned one too, while the
drives keep dozens that have been idle for longer.

It takes only a host that is quieter than the rest, so that its memory outlasts one turnover of the drives.

Likely cause: `Sessions::backfill` (crates/node/src/sessions/unwritten.rs) looks only for chunks that are
marked unconfirmed, and only when the home changes. `Disks::pinned` and `Renewals` only tell holders, and
`Audit::ask` (crates/node/src/store/disk/audit.rs) notes a lacking chunk but writes nothing.

In the control the sessions have a turn now and then while the drives turn over.
"""

# Seconds: 75
# Needs: nothing

import sys
import time

import keyed
from disk_cluster import Cluster, hosts
from keyed import block, readable, store
from scene import IS_CONTROL, KIB, NoScene, exit_with

SIZE = 128 * KIB
HOMES = {"resumed": "n0", "pinned": "n0", "moved": "n1"}


def turn(cache, name, lengths):
    session = cache.open(name)
    with session.resolve() as blocks:
        if len(blocks) != lengths[name]:
            raise NoScene(f"a turn of {name} missed")
    keys = keyed.keys(name, 1, lengths[name])
    session.append(keys, [block(key, 16 * KIB) for key in keys])
    lengths[name] += 1


def main():
    with Cluster(hosts(4, "--memory=128MiB", "--cache-disk=16MiB")) as cluster:
        caches, lengths = {host: cluster.cache(host) for host in cluster.flags}, dict.fromkeys(HOMES, 8)
        for name in HOMES:
            store(caches["n0"], name, 8, SIZE)
        time.sleep(3)
        idle = [f"idle-{i}" for i in range(130)]
        for i, name in enumerate(idle):
            store(caches[f"n{1 + i % 3}"], name, 4, SIZE)
            cluster.written(f"n{1 + i % 3}")
            time.sleep(0.05)
            for name in HOMES if IS_CONTROL and i % 20 == 0 else ():
                turn(caches["n0"], name, lengths)
        caches["n0"].pin("pinned")
        for _ in range(20):
            for name, home in HOMES.items():
                turn(caches[home], name, lengths)
            time.sleep(2)
        cluster.written()
        if "--kill" in sys.argv:
            cluster.kill("n0")
            time.sleep(3)
        else:
            cluster.stop_and_start()
        cache = cluster.cache("n2")
        found = {name: readable(cache, name) for name in HOMES}
        kept = sum(cluster.on_disk(name)[0] == 4 for name in idle)
        print(
            f"of {lengths['pinned']} blocks each, "
            f"the three busiest sessions have {found}; the drives keep {kept} idle ones"
        )
        return int(found != lengths)


if __name__ == "__main__":
    exit_with(main)
