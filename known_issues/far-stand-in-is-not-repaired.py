"""A chunk "outlasts any one host", and "lost fragments are made again" (docs/disks.md).

Steps: of ten hosts, three holders of a stripe have large drives and all others small ones. So new fragments
overflow to five stand-ins. The last of these is killed, and 40 s later a holder.

Exits 1 if sessions are lost, and 0 if none is.
"""

# Seconds: 90

import tempfile
import time
from pathlib import Path

import tensorkeel as tk
from scene import BINARY, MIB, NAMESPACE, NoScene, append, exit_with, fragments, readable, written

WRAPPER = """#!/bin/sh
[ "$1" = node ] || exec {binary} "$@"
host=$(echo "$*" | grep -o 'host-[0-9]*' | head -1)
[ -e {folder}/small-$host ] && size=10MiB || size=64MiB
exec {binary} "$@" --cache-disk $size --repair-after 90s
"""
HOSTS, NAMES = range(10), [f"s{number}" for number in range(240)]


def lost_sessions(cluster, folder):
    def write(names):
        cache = cluster.connect(0).cache(NAMESPACE)
        for name in names:
            append(cache.open(name), name, [0], MIB // 2)
            written(cluster, 0)

    for policy in ("memory", "sessions"):
        cluster.connect(0).switch_policy(policy, False)
    write(NAMES[:1])
    holders = [host for host, count in enumerate(fragments(cluster, HOSTS)) if count]
    for host in set(HOSTS) - set(holders[:-1]):
        (folder / f"small-host-{host}").touch()
    cluster.stop()
    cluster.start()
    time.sleep(3)
    write(NAMES[1:])
    counts = fragments(cluster, HOSTS)
    stand_ins = [host for host in HOSTS if counts[host] and host not in holders]
    if len(stand_ins) < 3:
        raise NoScene("too few hosts stand in")

    cluster.kill(min(stand_ins, key=lambda host: counts[host]))
    time.sleep(40)
    cluster.kill(holders[1])
    time.sleep(2)
    return sum(readable(cluster, holders[0], name) < 1 for name in NAMES)


def main():
    with tempfile.TemporaryDirectory() as name:
        wrapper = Path(name, "tensorkeel")
        wrapper.write_text(WRAPPER.format(binary=BINARY, folder=name))
        wrapper.chmod(0o755)
        with tk.LocalCluster(len(HOSTS), "16MiB", metadata_members=1, binary=wrapper) as cluster:
            lost = lost_sessions(cluster, Path(name))
    print(f"{lost} of {len(NAMES)} sessions are lost")
    return int(lost > 0)


exit_with(main)
