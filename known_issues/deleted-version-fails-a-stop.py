"""A node that is told to stop exits with 1 only if it may have the last copy of a saved version.

Steps: 32 versions share a shard. One host is paused, and another gets SIGTERM. While that one waits for an
answer, half of the versions are deleted. With `--control` none is.
"""

# Seconds: 20

import os
import signal
import sys
import time

import tensorkeel as tk
from scene import block, exit_with, until


def has_exited(pid):
    try:
        with open(f"/proc/{pid}/stat") as stat:
            return stat.read().rsplit(")", 1)[1].split()[0] == "Z"
    except OSError:
        return True


def main():
    with tk.LocalCluster(3, "16MiB", metadata_members=1) as cluster:
        client, pid = cluster.connect(0), cluster.pid(0)
        versions = [f"{number:02}" for number in range(32)]
        for version in versions:
            shards = {"shared": block("shared", 0, 4096), "own": block(version, 0, 4096)}
            client.publish("model", version, shards)

        cluster.pause(1)
        os.kill(pid, signal.SIGTERM)
        time.sleep(0.3)
        for version in [] if "--control" in sys.argv else versions[16:]:
            client.delete_version("model", version)
        until("it has exited", lambda: has_exited(pid), 40)

        last = cluster.log(0).strip().splitlines()[-1]
        print(last)
        return int("may have the last copy" in last and any(f"model@{it}" in last for it in versions[16:]))


exit_with(main)
