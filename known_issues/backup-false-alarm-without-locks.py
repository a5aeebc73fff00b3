"""On a file system without locks, overlapping backups say that a healthy etcd has gone backwards.

docs/runbook.md: a backup fails "if the file knows of a change that etcd has lost". That sends an operator to
a restore, which loses every session.

A preloaded library delays opens and makes `flock` fail with ENOLCK, as on NFS without its lock manager. Four
loops back up into one file while an alias keeps moving. Cause: one backup reads etcd, and then finds the file
of a later one. The control has locks. It needs a C compiler.
"""

# Seconds: 5
# Needs: nothing

import itertools
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from scene import BINARY, IS_CONTROL, exit_with, local_cluster, require

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <string.h>
#include <unistd.h>
#ifdef NO_LOCKS
int flock(int fd, int how) { errno = ENOLCK; return -1; }
#endif
int open64(const char *path, int flags, int mode) {
    if (strstr(path, "catalog.backup")) usleep(getpid() % 5 * 20000);
    return ((int (*)(const char *, int, ...))dlsym(RTLD_NEXT, "open64"))(path, flags, mode);
}
"""


def main():
    with local_cluster(2, "16MiB") as cluster, ThreadPoolExecutor(4) as pool:
        client, shim = cluster.connect(0), cluster.dir / "shim.so"
        subprocess.run(
            ["cc", "-DLOCKS" if IS_CONTROL else "-DNO_LOCKS", "-xc", "-shared", "-fPIC", "-o", shim, "-"],
            input=SHIM.encode(),
            check=True,
        )
        for version in "12":
            client.publish("org/model", version, {"file": version.encode()})
        line = [BINARY, "metadata", "backup", cluster.dir / "catalog.backup"]
        line += ["--etcd-endpoints", ",".join(cluster.metadata.endpoints)]
        env, runs = os.environ | {"LD_PRELOAD": str(shim)}, []
        end = time.monotonic() + 20

        def alarms():
            return [run.stderr.strip() for run in list(runs) if "backwards" in run.stderr]

        def back_up():
            while time.monotonic() < end and not alarms():
                runs.append(subprocess.run(line, env=env, capture_output=True, text=True))

        loops = [pool.submit(back_up) for _ in range(4)]
        for version in itertools.cycle("12"):
            if all(loop.done() for loop in loops):
                break
            client.alias("org/model", "latest", version)
    require(any(run.returncode == 0 for run in runs), "no backup has succeeded")
    print(f"{len(alarms())} of {len(runs)} backups raised the alarm:", *alarms()[:1])
    return int(bool(alarms()))


if __name__ == "__main__":
    exit_with(main)
