"""A rack that is cut off from the other racks, but not from etcd, keeps or takes shards that the rest of the
cluster then cannot use.

docs/operations.md: "With `rack`, backups are taken from other racks than the owner's, and any one rack can be
lost".

Nine hosts stand in three racks. One rack is cut off from the two others, as when its uplink fails while etcd
is on a network for management. Eight seconds later the six healthy hosts open sessions. The control kills the
same rack instead.
"""

# Seconds: 45

import os
import signal
import tempfile
import time

import tensorkeel as tk
from scene import BINARY, NAMESPACE, NoScene, exit_with

RACKS = "aaabbbccc"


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


def run(folder, rack, fault):
    with tk.LocalCluster(
        hosts=9, memory="32MiB", metadata_members=1, binary=with_racks(folder, RACKS)
    ) as cluster:
        lost, rest = (
            [at for at, it in enumerate(RACKS) if (it == rack) == inside] for inside in (True, False)
        )
        if fault == "killed":
            for host in lost:
                os.kill(cluster.pid(host), signal.SIGKILL)
        else:
            # Both sides race for the shards. This has them start together.
            cluster.metadata.pause()
            cluster.partition(lost, rest)
            time.sleep(1.5)
            cluster.metadata.resume()
        time.sleep(8)
        statuses, failed = [cluster.connect(host).status() for host in rest], 0
        for number in range(60):
            try:
                cluster.connect(rest[number % 6]).cache(NAMESPACE).open(f"agent-{number}", timeout=0.5)
            except (tk.Unavailable, tk.Unconfirmed):
                failed += 1
        owned, ready = (sum(it[field] for it in statuses) for field in ("owned_shards", "ready"))
        print(
            f"  rack {rack} {fault}: the healthy hosts own {owned} of 36 shards, {ready} of 6 are ready, "
            f"{failed} of 60 opens fail"
        )
        return failed


def main():
    with tempfile.TemporaryDirectory() as folder:
        if run(folder, "a", "killed"):
            raise NoScene("opens failed in the control")
        failed = {rack: run(folder, rack, "cut off") for rack in "abc"}
    print(
        f"of 60 opens on the healthy racks, by the rack that was cut off, failed: {failed}; none when it "
        f"was killed"
    )
    return 1 if any(failed.values()) else 0


if __name__ == "__main__":
    exit_with(main)
