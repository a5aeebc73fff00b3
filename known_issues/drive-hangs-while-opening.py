"""A drive that hangs while its node opens it keeps the node's drain from ending.

docs/disks.md: a drive "that has not answered for 5 s [...] counts as failed".

Host 0 is killed. Reads of its cache file are made to block, by a preloaded library, and it is started again
and drained. It needs a C compiler.
"""

# Seconds: 25
# Needs: cc

import os
import subprocess
import tempfile

import tensorkeel as tk
from scene import BINARY, NAMESPACE, append, drain, exit_with, written

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
ssize_t pread64(int fd, void *to, size_t len, off64_t at) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/tensorkeel-cache/"))
        while (strstr(path, "/host-0/") && !access(getenv("HANG"), F_OK)) usleep(200000);
    return ((ssize_t (*)(int, void *, size_t, off64_t))dlsym(RTLD_NEXT, "pread64"))(fd, to, len, at);
}
"""


def prepare(folder):
    with open(f"{folder}/shim.c", "w") as source:
        source.write(SHIM)
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-o", f"{folder}/shim.so", f"{folder}/shim.c", "-ldl"], check=True
    )
    with open(f"{folder}/tensorkeel", "w") as wrapper:
        wrapper.write(f'#!/bin/sh\nHANG={folder}/hang LD_PRELOAD={folder}/shim.so exec {BINARY} "$@"\n')
    os.chmod(f"{folder}/tensorkeel", 0o755)
    return f"{folder}/tensorkeel"


def main():
    with tempfile.TemporaryDirectory() as folder:
        options = {"memory": "16MiB", "disk": "64MiB", "metadata_members": 1, "binary": prepare(folder)}
        with tk.LocalCluster(hosts=5, **options) as cluster:
            append(cluster.connect(0).cache(NAMESPACE).open("agent"), "agent", range(2))
            written(cluster, 0)
            cluster.kill(0)
            open(f"{folder}/hang", "w").close()
            cluster.restart(0)
            return 0 if drain(cluster, 0, 1) else 1


if __name__ == "__main__":
    exit_with(main)
