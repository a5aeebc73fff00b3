"""Two hosts between which a firewall rejects connections never talk through a third.

docs/semantics.md: "Two hosts that cannot reach each other talk through a third that reaches both, after about
a third of a second."

Five hosts run in a network namespace of their own. A firewall separates host 0 from one other, which is not
one of its backups. After 3 s that host opens sessions of host 0's shards, and reads a session that lives on
host 0.
The control's firewall drops packets, and the other rejects them. It needs root and nft.
"""

# Seconds: 15
# Needs: root nft ip setpriv

import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import tensorkeel as tk

NS, GROUP = "m@1/bf16/tp0", 54320


def listening_port(pid):
    sockets = {os.readlink(fd)[8:-1] for fd in Path(f"/proc/{pid}/fd").iterdir()}
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    return next(int(row[1].split(":")[1], 16) for row in rows if row[3] == "0A" and row[9] in sockets)


def trial(wrapper, binary, verdict):
    options = {
        "hosts": 5,
        "memory": "64MiB",
        "metadata_members": 1,
        "binary": wrapper,
        "node_args": ["--spare-copies=never"],
    }
    with tk.LocalCluster(**options) as cluster:
        names = {name: cluster.owner_of(NS, name) for name in map(str, range(80))}
        owned = [name for name, owner in names.items() if owner == 0][:3]
        here = cluster.connect(0).cache(NS)
        here.open(owned[0])
        explain = [binary, "explain", "session", owned[0], "--namespace", NS, "--socket", cluster.socket(0)]
        group = next(
            line for line in subprocess.check_output(explain, text=True).splitlines() if "backed by" in line
        )
        other = next(host for host in range(1, 5) if f"host-{host}" not in group)
        remote = next(name for name, owner in names.items() if owner == other)
        here.open(remote).append([b"key"], [os.urandom(1 << 20)])
        ports = {host: listening_port(cluster.pid(host)) for host in (0, other)}
        rules = f"""table ip cut {{ chain out {{ type filter hook output priority 0;
            meta skgid {GROUP} tcp dport {ports[other]} {verdict}
            meta skgid {GROUP + other} tcp dport {ports[0]} {verdict}
        }}; }}"""
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        time.sleep(3)
        there, failed = cluster.connect(other).cache(NS), 0
        for name in owned:
            try:
                there.open(name)
            except tk.Error as error:
                failed += 1
                print(f"  {type(error).__name__}: {error}")
        try:
            missed = there.read(remote).missed
        except tk.Unavailable:
            missed = 1
        subprocess.run(["nft", "delete", "table", "ip", "cut"], check=True)
        print(
            f"{verdict}: on host {other}, {failed} of {len(owned)} opens failed, and {missed} of 1 blocks "
            f"on host 0 could not be read"
        )
        return failed + missed


def main():
    if os.geteuid() != 0 or not all(map(shutil.which, ("nft", "unshare", "setpriv", "ip"))):
        print("could not set the scene: it needs root, nft, ip, unshare and setpriv")
        return 2
    if sys.argv[1:] != ["inside"]:
        return subprocess.run(["unshare", "--net", sys.executable, __file__, "inside"]).returncode
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    binary = os.path.abspath(os.environ.get("TENSORKEEL_BINARY", "target/release/tensorkeel"))
    with tempfile.TemporaryDirectory() as folder:
        wrapper = Path(folder) / "tensorkeel"
        wrapper.write_text(  # Each node gets a group of its own, by which the firewall knows its sockets.
            f'#!/bin/sh\ncase "$3" in host-?) exec setpriv --regid $(({GROUP} + ${{3#host-}})) '
            f'--keep-groups {binary} "$@";; esac\n'
            f'exec {binary} "$@"\n'
        )
        wrapper.chmod(0o755)
        if trial(wrapper, binary, "drop"):
            print("could not set the scene: the control failed")
            return 2
        return int(trial(wrapper, binary, "reject with tcp reset") > 0)


sys.exit(main())
