"""A cluster with drives whose reads and writes can fail with EIO. It needs a C compiler."""

import subprocess

import disk_cluster

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static int fails(int fd, size_t len, off64_t at) {
    char link[64], path[4096] = {0};
    long from = 0, to = 0;
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) < 0 || !strstr(path, ".cache")) return 0;
    FILE *range = fopen(getenv("BAD_RANGE"), "r");
    if (!range) return 0;
    int is_bad = fscanf(range, "%ld %ld", &from, &to) == 2 && at < to && at + (long)len > from;
    fclose(range);
    return is_bad ? (errno = EIO) : 0;
}
ssize_t pread64(int fd, void *to, size_t len, off64_t at) {
    if (fails(fd, len, at)) return -1;
    return ((ssize_t (*)(int, void *, size_t, off64_t))dlsym(RTLD_NEXT, "pread64"))(fd, to, len, at);
}
ssize_t pwrite64(int fd, const void *from, size_t len, off64_t at) {
    if (fails(fd, len, at)) return -1;
    return ((ssize_t (*)(int, const void *, size_t, off64_t))dlsym(RTLD_NEXT, "pwrite64"))(fd, from, len, at);
}
"""


class Cluster(disk_cluster.Cluster):
    def spawn(self, name, line):
        shim = self.dir / "shim.so"
        if not shim.exists():
            subprocess.run(
                ["cc", "-xc", "-shared", "-fPIC", "-o", shim, "-"], input=SHIM.encode(), check=True
            )
        super().spawn(name, ["env", f"LD_PRELOAD={shim}", f"BAD_RANGE={self.dir}/{name}.bad", *line])

    def spoil(self, name, start=0, end=2**60):
        """Makes these bytes of a host's cache file fail from now on."""
        (self.dir / f"{name}.bad").write_text(f"{start} {end}")

    def offset_of(self, name, data):
        """Where a host's cache file has these bytes, or -1."""
        return next((self.dir / name).glob("cache/*/*.cache")).read_bytes().find(data)
