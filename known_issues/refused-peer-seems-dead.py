"""A host whose connections a firewall resets seems dead until a helper is found, if the first that are asked
fail too.

docs/semantics.md: "Two hosts that cannot reach each other talk through a third that reaches both, after about
a third of a second. It makes no difference whether their packets are dropped or refused."

Five hosts run in a network namespace of their own. A firewall separates host 0 from all others but one, and
at once host 1 reads a session that lives on host 0. Each of the other hosts takes its turn as the one that is
left.
The control's firewall drops packets, and the other resets connections. It needs root and nft.
"""

# Seconds: 20
# Needs: root nft ip setpriv

import os
import subprocess
import sys
import tempfile
from pathlib import Path

import tensorkeel as tk
from scene import BINARY, NAMESPACE, NoScene, append, exit_with, readable

GROUP = 54320


def trial(node, verdict, helper):
    """Whether the read misses."""
    options = {"memory": "64MiB", "metadata_members": 1, "node_args": ["--spare-copies=never"]}
    with tk.LocalCluster(hosts=5, binary=node, **options) as cluster:
        name = next(name for name in map(str, range(200)) if cluster.owner_of(NAMESPACE, name) == 1)
        append(cluster.connect(0).cache(NAMESPACE).open(name), name, [0], 1024)
        rules = "".join(
            f"meta skgid {GROUP + source} tcp dport {listening_port(cluster.pid(target))} {verdict}\n"
            for other in {1, 2, 3, 4} - {helper}
            for source, target in ((0, other), (other, 0))
        )
        table = f"table ip cut {{ chain out {{ type filter hook output priority 0;\n{rules} }}; }}"
        subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
        blocks = readable(cluster, 1, name)
        subprocess.run(["nft", "delete", "table", "ip", "cut"], check=True)
        print(f"  {verdict}, with host {helper} left: {blocks} of 1 blocks")
        return blocks == 0


def listening_port(pid):
    sockets = {os.readlink(fd)[8:-1] for fd in Path(f"/proc/{pid}/fd").iterdir()}
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    return next(int(row[1].split(":")[1], 16) for row in rows if row[3] == "0A" and row[9] in sockets)


def main():
    if sys.argv[1:] != ["inside"]:
        return subprocess.run(["unshare", "--net", sys.executable, __file__, "inside"]).returncode
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with tempfile.TemporaryDirectory() as folder:
        node = Path(folder) / "node"
        node.write_text(  # Each node gets a group of its own, by which the firewall knows its sockets.
            f'#!/bin/sh\ncase "$3" in host-?) exec setpriv --regid $(({GROUP} + ${{3#host-}})) '
            f'--keep-groups {BINARY} "$@";; esac\n'
            f'exec {BINARY} "$@"\n'
        )
        node.chmod(0o755)
        dropped, refused = (
            sum(trial(node, verdict, helper) for helper in (2, 3, 4))
            for verdict in ("drop", "reject with tcp reset")
        )
    print(
        f"of 3 reads, {refused} missed where connections were reset, and {dropped} where packets were dropped"
    )
    if dropped == 3:
        raise NoScene("the control failed")
    return int(refused > dropped)


if __name__ == "__main__":
    exit_with(main)
