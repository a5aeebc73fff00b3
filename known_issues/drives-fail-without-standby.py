"""Drives that fail after the start do not turn standby copies on, so new sessions have no second copy.

docs/promises.md: as a best effort, each session has a second copy, in memory or on disk.

Every write to any host's drive fails. Once all count their drives as failed, a session is appended, its home
is killed 3 s later, and another host reads it. The control has `spare_copies` set to `always`.
"""

# Seconds: 25
# Needs: cc

import os
import subprocess
import tempfile
import time

import tensorkeel as tk
from scene import BINARY, NAMESPACE, NoScene, append, disk, exit_with, readable, until

BLOCKS = 4
SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
ssize_t pwrite64(int fd, const void *from, size_t len, off64_t at) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/tensorkeel-cache/"))
        if (!access(getenv("FAIL"), F_OK)) return errno = EIO, -1;
    return ((ssize_t (*)(int, const void *, size_t, off64_t))dlsym(RTLD_NEXT, "pwrite64"))(fd, from, len, at);
}
"""


def prepare(folder):
    with open(f"{folder}/shim.c", "w") as source:
        source.write(SHIM)
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-o", f"{folder}/shim.so", f"{folder}/shim.c", "-ldl"], check=True
    )
    with open(f"{folder}/tensorkeel", "w") as wrapper:
        wrapper.write(f'#!/bin/sh\nFAIL={folder}/fail LD_PRELOAD={folder}/shim.so exec {BINARY} "$@"\n')
    os.chmod(f"{folder}/tensorkeel", 0o755)
    return f"{folder}/tensorkeel"


def missed(*node_args):
    with tempfile.TemporaryDirectory() as folder:
        options = {"memory": "64MiB", "disk": "64MiB", "metadata_members": 1, "binary": prepare(folder)}
        with tk.LocalCluster(hosts=3, node_args=list(node_args), **options) as cluster:
            cache = cluster.connect(0).cache(NAMESPACE)
            until("the drives are open", lambda: all(disk(cluster, it)["capacity_bytes"] for it in range(3)))
            open(f"{folder}/fail", "w").close()

            def have_failed():
                name = f"filler-{time.monotonic_ns()}"
                append(cache.open(name), name, [0], 1 << 16)
                return all(disk(cluster, host)["failed_drives"] for host in range(3))

            until("all drives have failed", have_failed)
            append(cache.open("agent"), "agent", range(BLOCKS))
            time.sleep(3)
            cluster.kill(0)
            time.sleep(1)
            return BLOCKS - readable(cluster, 1, "agent")


def main():
    if missed("--spare-copies=always"):
        raise NoScene("the control missed blocks")
    count = missed()
    print(f"{count} of {BLOCKS} blocks were lost with their home (none in the control)")
    return 1 if count else 0


if __name__ == "__main__":
    exit_with(main)
