"""`resolve(keys)` "gives the longest prefix that can be had", also of what sessions hold (docs/semantics.md).

Steps: sessions on five hosts begin with one prompt. One of them grows to ten blocks, is forked to a sixth
host, and is truncated to the prompt again. Six seconds later another host resolves the ten keys.
With `--control` there is no truncate.
"""

# Seconds: 10

import sys
import time

import tensorkeel as tk
from scene import NAMESPACE, append, exit_with

KEYS = [b"prompt/0", *(f"parent/{i}".encode() for i in range(9))]


def main():
    with tk.LocalCluster(6, "16MiB", metadata_members=1) as cluster:
        caches = [cluster.connect(host).cache(NAMESPACE) for host in range(6)]
        for host in range(5):
            append(caches[host].open(f"agent-{host}"), "prompt", [0], 4096)
        parent = caches[0].open("agent-0")
        append(parent, "parent", range(9), 4096)
        append(caches[5].fork("agent-0", "child"), "child", [0], 4096)
        if "--control" not in sys.argv:
            parent.truncate(1)
        time.sleep(6)
        with caches[1].resolve(KEYS) as blocks:
            found = len(blocks)
    print(f"{found} of {len(KEYS)} blocks are found")
    return int(found < len(KEYS))


if __name__ == "__main__":
    exit_with(main)
