"""A session is freed by the system only if no byte of its own is left (docs/semantics.md, S5).

Steps: on three hosts with room on their drives, each of 20 sessions of 10 blocks is forked twice and then
freed. Later each fork gets one block more, and their home is killed before those are written, and restarted.
Nobody opens a fork until `forget_lost_after` has passed. The control forks each session once.

Exits 1 if both forks of a session are freed, with the blocks that only they list.
"""

# Seconds: 80

import time
from concurrent.futures import ThreadPoolExecutor

import tensorkeel as tk
from scene import BINARY, NAMESPACE, NoScene, append, exit_with, fragments, written

PARENTS = [f"parent-{number}" for number in range(20)]
BLOCKS, SIZE = 10, 4 << 10


def lost_families(forks_of_each):
    # The rate only makes sure that the last blocks are still unwritten at the kill.
    node_args = ["--forget-lost-after=8s", "--cache-disk-rate=400kB"]
    options = {"disk": "64MiB", "metadata_members": 1, "node_args": node_args}
    with tk.LocalCluster(3, "64MiB", binary=BINARY, **options) as cluster:
        cache = cluster.connect(0).cache(NAMESPACE)
        families = {parent: [f"{parent}/{n}" for n in range(forks_of_each)] for parent in PARENTS}
        for parent in PARENTS:
            session = cache.open(parent)
            for index in range(BLOCKS):
                append(session, parent, [index], SIZE)
        written(cluster, 0)
        forks = {name: cache.fork(parent, name) for parent, names in families.items() for name in names}
        time.sleep(2)
        for parent in PARENTS:
            cache.free(parent)
        time.sleep(8)
        before = fragments(cluster, range(3))
        if min(before) < BLOCKS * len(PARENTS):
            raise NoScene(f"the drives have {before} fragments")
        with ThreadPoolExecutor(len(forks)) as pool:
            list(pool.map(lambda name: append(forks[name], name, [BLOCKS]), forks))
        cluster.kill(0)
        cluster.restart(0)
        cluster.wait_ready()
        time.sleep(25)
        after, cache = fragments(cluster, range(3)), cluster.connect(1).cache(NAMESPACE)

        def length(name):
            try:
                with cache.read(name) as blocks:
                    return len(blocks)
            except tk.Miss:
                return 0

        lengths = [[length(name) for name in names] for names in families.values()]
        print(f"the drives had {before} fragments and have {after}. Reads of the forks give {lengths} blocks")
        return sum(max(family) < BLOCKS for family in lengths)


def main():
    with ThreadPoolExecutor() as pool:
        control, test = pool.map(lost_families, [1, 2])
    if control:
        raise NoScene("the control loses them too")
    return int(test > 0)


exit_with(main)
