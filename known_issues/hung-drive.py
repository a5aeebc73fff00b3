"""One cache drive that stops answering takes the whole node's data plane with it.

docs/disks.md: "A slow drive is bypassed". docs/semantics.md: bytes "are missed when every node that had them
has died, is silent for half a second [...] or has evicted them", and "Once `tensorkeel drain` has returned
...".

Reads and writes of host 0's cache file are made to block, by a preloaded library. Engines on the other hosts
go on asking for keys that are on disk. Each read of the hung drive keeps one of host 0's 256 serving threads,
which all services share. Then a session that is in host 0's *memory* is read from another host, and host 0 is
drained. The control makes the same read right after the drive has hung. It needs a C compiler.
"""

# Seconds: 45
# Needs: cc

import glob
import os
import subprocess
import tempfile
import threading
import time

import tensorkeel as tk
from scene import BINARY, NAMESPACE, NoScene, append, block, drain, exit_with, push_out, written

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static void hold(int fd) {
    char link[64], path[4096];
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    ssize_t len = readlink(link, path, sizeof path - 1);
    if (len < 0) return;
    path[len] = 0;
    while (strstr(path, "/host-0/") && strstr(path, "/tensorkeel-cache/") && !access(getenv("HANG"), F_OK))
        usleep(200000);
}
ssize_t pread64(int fd, void *to, size_t len, off64_t at) {
    hold(fd);
    return ((ssize_t (*)(int, void *, size_t, off64_t))dlsym(RTLD_NEXT, "pread64"))(fd, to, len, at);
}
ssize_t pwrite64(int fd, const void *from, size_t len, off64_t at) {
    hold(fd);
    return ((ssize_t (*)(int, const void *, size_t, off64_t))dlsym(RTLD_NEXT, "pwrite64"))(fd, from, len, at);
}
"""
MEMORY_MIB, ENGINES = 16, 24


def prepare(folder):
    with open(f"{folder}/shim.c", "w") as source:
        source.write(SHIM)
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-o", f"{folder}/shim.so", f"{folder}/shim.c", "-ldl"], check=True
    )
    with open(f"{folder}/tensorkeel", "w") as wrapper:
        wrapper.write(f'#!/bin/sh\nHANG={folder}/hang LD_PRELOAD={folder}/shim.so exec {BINARY} "$@"\n')
    os.chmod(f"{folder}/tensorkeel", 0o755)


def timed_read(cluster, name):
    began = time.monotonic()
    try:
        with cluster.connect(1).cache(NAMESPACE).read(name, timeout=10) as blocks:
            outcome = len(blocks)
    except tk.Error as error:
        outcome = type(error).__name__
    return outcome, round(time.monotonic() - began, 2)


def main():
    with tempfile.TemporaryDirectory() as folder:
        prepare(folder)
        options = {
            "memory": f"{MEMORY_MIB}MiB",
            "disk": "256MiB",
            "metadata_members": 1,
            "binary": f"{folder}/tensorkeel",
        }
        with tk.LocalCluster(hosts=4, **options) as cluster:
            cache = cluster.connect(0).cache(NAMESPACE)
            keys = [f"prompt/{index}".encode() for index in range(4)]
            cache.put(keys, [block("prompt", index, 1 << 16) for index in range(4)])
            written(cluster, 0)
            push_out(cluster, 0, MEMORY_MIB)
            written(cluster, 0)
            open(f"{folder}/hang", "w").close()
            append(cache.open("first"), "first", range(2))
            control = timed_read(cluster, "first")
            if control[0] != 2:
                raise NoScene(f"the control gave {control}")
            end = time.monotonic() + 12

            def engine(host):
                cache = cluster.connect(host).cache(NAMESPACE)
                while time.monotonic() < end:
                    cache.prefix_len(keys)

            engines = [threading.Thread(target=engine, args=[1 + number % 3]) for number in range(ENGINES)]
            [each.start() for each in engines]
            [each.join() for each in engines]
            names = [open(path).read() for path in glob.glob(f"/proc/{cluster.pid(0)}/task/*/comm")]  # noqa: SIM115
            status = cluster.connect(0).status()
            troubled = status["disk"]["failed_drives"] + status["disk"]["slow_drives"]
            print(
                f"  host-0 has {names.count('serve' + chr(10))} serving threads; ready: {status['ready']}; "
                f"failed or slow drives: {troubled}"
            )
            append(cache.open("second"), "second", range(2))
            read = timed_read(cluster, "second")
            is_drained = drain(cluster, 0, 1)
    print(
        f"a session in host-0's memory gave (blocks, seconds) {read}, and {control} at first; drained: "
        f"{is_drained}"
    )
    return 0 if read[0] == 2 and is_drained else 1


if __name__ == "__main__":
    exit_with(main)
