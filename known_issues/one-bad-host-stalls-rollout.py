"""One replica that cannot connect to the holders must not stall a rollout on every other replica.

docs/how-weights-work.md: a replica that is cut off loses its place, and "Every peer fails: the replica falls
back on the holders". crates/protocol/src/fanout/replica.rs: "a replica completes as long as it can reach one
holder of each shard".

1. Seven hosts. A version of 128 MiB is saved on two of them.
2. New connections from host 6 to those two fail with "No route to host". Everything else works.
3. `tensorkeel rollout` to the five other hosts. Host 6 may fail, but the four healthy ones should finish.
"""

# Seconds: 35
# Needs: cc

import json
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

import tensorkeel as tk

# Connecting to a port that the file lists fails.
SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <netinet/in.h>
#include <stdio.h>
#include <stdlib.h>
int connect(int fd, const struct sockaddr *to, socklen_t len) {
    FILE *file = fopen(getenv("BLOCKED"), "r");
    int port, blocked = 0;
    while (file && fscanf(file, "%d", &port) == 1)
        blocked |= to->sa_family == AF_INET && ntohs(((struct sockaddr_in *)to)->sin_port) == port;
    if (file) fclose(file);
    if (blocked) return errno = EHOSTUNREACH, -1;
    return ((int (*)(int, const struct sockaddr *, socklen_t))dlsym(RTLD_NEXT, "connect"))(fd, to, len);
}
"""
BINARY = Path("target/release/tensorkeel").resolve()
FILES = {f"{index}.bin": os.urandom(16 << 20) for index in range(8)}

with tempfile.TemporaryDirectory() as folder:
    shim, script, blocked = (Path(folder, name) for name in ("shim.so", "tensorkeel", "blocked"))
    if subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim, "-ldl"], input=SHIM.encode()
    ).returncode:
        sys.exit(2)
    script.write_text(
        f'#!/bin/sh\n[ "$3" = host-6 ] && export LD_PRELOAD={shim} BLOCKED={blocked}\nexec {BINARY} "$@"\n'
    )
    script.chmod(0o755)

    with tk.LocalCluster(6, "192MiB", metadata_members=1, binary=script) as cluster:
        cluster.connect(0).publish("m", "1", FILES)
        holders = [host for host in range(6) if list(cluster.data_dir(host).glob("weights-1/*/*"))]
        bad = cluster.add_host()
        cluster.connect(bad).weights(
            "m", "1", shards=[]
        ).release()  # It has the manifest from before its fault.

        def port(host):
            return re.search(r"127\.0\.0\.1:(\d+)", (cluster.dir / f"host-{host}.log").read_text())[1]

        blocked.write_text(" ".join(map(port, holders)))

        to = ",".join(f"host-{host}" for host in range(7) if host not in holders)
        rollout = [BINARY, "rollout", "m", "1", f"--to={to}", "--json", "--socket", cluster.socket(0)]
        replicas = json.loads(subprocess.run(rollout, capture_output=True).stdout)["replicas"]
        stuck = {
            it["node"]: f"{100 * it['loaded_bytes'] // it['total_bytes']}%"
            for it in replicas
            if not it["done"]
        }
        print("stuck when the rollout gave up:", stuck)
        sys.exit(1 if stuck.keys() - {f"host-{bad}"} else 0)
