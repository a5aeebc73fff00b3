"""What was on a failed drive stays without parity, if its host's other drives have no room and no host
can stand in.

docs/disks.md: "Lost fragments are made again".

Four hosts have two drives each, 70% full. A preloaded library makes one drive of host-0 fail with EIO.
35 s later another host is killed, and the sessions are read. With `control` no drive fails.
It needs a C compiler.
"""

# Seconds: 50
# Needs: nothing

import os
import subprocess
import sys
import tempfile
import time

import tensorkeel as tk
from scene import BINARY, MIB, NAMESPACE, append, exit_with, fragments, readable, written

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static int fails(int fd) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) < 0 || !strstr(path, getenv("DRIVE"))) return 0;
    return access(getenv("FLAG"), F_OK) ? 0 : (errno = EIO);
}
ssize_t pread64(int fd, void *to, size_t len, off64_t at) {
    if (fails(fd)) return -1;
    return ((ssize_t (*)(int, void *, size_t, off64_t))dlsym(RTLD_NEXT, "pread64"))(fd, to, len, at);
}
ssize_t pwrite64(int fd, const void *from, size_t len, off64_t at) {
    if (fails(fd)) return -1;
    return ((ssize_t (*)(int, const void *, size_t, off64_t))dlsym(RTLD_NEXT, "pwrite64"))(fd, from, len, at);
}
"""
WRAPPER = """#!/bin/sh
[ "$1" = node ] || exec {binary} "$@"
host=$(echo "$*" | grep -o 'host-[0-9]*' | head -1)
export FLAG={folder}/flag DRIVE={folder}/host-0/a LD_PRELOAD={folder}/shim.so
exec {binary} "$@" --cache-dirs {folder}/$host/a,{folder}/$host/b
"""
HOSTS = range(4)
NAMES = [f"s{number}" for number in range(66)]


def main():
    with tempfile.TemporaryDirectory(dir="/var/tmp") as folder:
        subprocess.run(
            ["cc", "-xc", "-shared", "-fPIC", "-o", f"{folder}/shim.so", "-"], input=SHIM.encode(), check=True
        )
        with open(f"{folder}/tensorkeel", "w") as wrapper:
            wrapper.write(WRAPPER.format(binary=BINARY, folder=folder))
        os.chmod(f"{folder}/tensorkeel", 0o755)
        options = dict(memory="16MiB", disk="64MiB", metadata_members=1, binary=f"{folder}/tensorkeel")
        with tk.LocalCluster(hosts=len(HOSTS), **options) as cluster:
            cache = cluster.connect(0).cache(NAMESPACE)
            for name in NAMES:
                session = cache.open(name)
                for index in range(4):
                    append(session, name, [index], MIB // 2)
            written(cluster, 0)
            time.sleep(2)
            before = fragments(cluster, HOSTS)
            if "control" not in sys.argv:
                open(f"{folder}/flag", "w").close()
            # So that the drive is seen to fail.
            for name in NAMES[:8]:
                readable(cluster, 2, name)
            time.sleep(35)
            after = fragments(cluster, HOSTS)
            print("fragments:", before, "then", after)
            cluster.kill(1)
            time.sleep(1.5)
            lost = sum(readable(cluster, 0, name) < 4 for name in NAMES)
    print(f"{lost} of {len(NAMES)} sessions are lost after one host's death")
    return int(lost > 0)


if __name__ == "__main__":
    exit_with(main)
