"""After chunks have been cut anew, a clean stop no longer keeps the order of eviction: it is by names again.

docs/disks.md: "A full disk evicts the least recently used session", and "A stop keeps that order".

Ten sessions "z…" are written, and later ten "a…". One of four hosts is forgotten, so they are cut anew.
The others are restarted in turn (not in the control), and more is written until about six sessions have
been evicted.
"""

# Seconds: 55

import time

import tensorkeel as tk
from scene import BINARY, NAMESPACE, NoScene, append, exit_with, forget, readable, terminate, written

OLD, RECENT = [f"z{i}" for i in range(10)], [f"a{i}" for i in range(10)]


def restart_the_others(cluster):
    for host in (1, 2, 3):
        terminate(cluster, host)
        cluster.restart(host)
        time.sleep(1)


def recent_lost(restarts):
    options = {"disk": "32MiB", "metadata_members": 1, "node_args": ["--repair-after=1s"]}
    with tk.LocalCluster(4, "8MiB", binary=BINARY, **options) as cluster:

        def write(names):
            for at, name in enumerate(names):
                append(cluster.connect(1 + at % 3).cache(NAMESPACE).open(name), name, range(2))
                written(cluster, 1 + at % 3)

        write(OLD + RECENT)
        terminate(cluster, 0)
        forget(cluster, 0)
        time.sleep(8)
        if restarts:
            restart_the_others(cluster)
        time.sleep(2)
        write([f"new{i}" for i in range(16)])
        restart_the_others(cluster)
        old, recent = (sum(readable(cluster, 1, name) < 2 for name in names) for names in (OLD, RECENT))
        print(f"restart: {restarts}. {old} of the old sessions are lost, and {recent} of the recent ones")
        return recent if old < len(OLD) else 0


def main():
    if recent_lost(restarts=False):
        raise NoScene("the control lost recent ones too")
    return int(recent_lost(restarts=True) > 0)


if __name__ == "__main__":
    exit_with(main)
