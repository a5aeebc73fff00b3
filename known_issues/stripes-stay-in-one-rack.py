"""Stripes that were written before a second rack joined stay in one rack, and are lost with it.

docs/operations.md: "A stripe on disk puts at most one fragment in each rack, so cached sessions outlast a
rack too." Its one exception is for fragments that are written "while a rack is down". Saved weights do move
apart within a minute.

Three hosts of rack a write sessions. Three hosts of rack b join, and rack a writes more, which are the
control. After 65 s, rack a is killed.
"""

# Seconds: 75

import os
import signal
import tempfile
import time

import tensorkeel as tk
from scene import BINARY, NAMESPACE, NoScene, exit_with, within


def with_racks(folder, racks):
    """A program that starts each node with its rack."""
    path, cases = (
        os.path.join(folder, "node"),
        "".join(f"host-{at}) rack={it};; " for at, it in enumerate(racks)),
    )
    with open(path, "w") as script:
        script.write(f'#!/bin/sh\ncase $3 in {cases}esac\nexec "{BINARY}" "$@" --rack=$rack\n')
    os.chmod(path, 0o755)
    return path


def write(cluster, age):
    for number in range(12):
        cluster.connect(number % 3).cache(NAMESPACE).open(f"{age}-{number}").append(
            [b"key"], [os.urandom(1 << 20)]
        )
    if not within(
        lambda: not any(cluster.connect(it).status()["disk"]["queued_bytes"] for it in range(3)), 15
    ):
        raise NoScene("the sessions were not written")


def main():
    with tempfile.TemporaryDirectory() as folder:
        options = {
            "memory": "64MiB",
            "disk": "128MiB",
            "metadata_members": 1,
            "binary": with_racks(folder, "aaabbb"),
        }
        with tk.LocalCluster(hosts=3, **options) as cluster:
            write(cluster, "old")
            for _ in range(3):
                cluster.add_host()
            cluster.wait_ready()
            write(cluster, "new")
            time.sleep(65)
            for host in range(3):
                os.kill(cluster.pid(host), signal.SIGKILL)
            time.sleep(2)
            cache = cluster.connect(3).cache(NAMESPACE)
            old, new = (sum(cache.read(f"{age}-{it}").missed for it in range(12)) for age in ("old", "new"))
    if new:
        raise NoScene("the control missed blocks")
    print(f"{old} of 12 sessions from before the growth were lost with rack a, and none from after it")
    return 1 if old else 0


if __name__ == "__main__":
    exit_with(main)
