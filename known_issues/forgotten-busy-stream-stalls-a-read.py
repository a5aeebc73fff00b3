"""A stream that a firewall forgets while it is in use, or within a second of that, stalls a read for 30 s.

docs/semantics.md: bytes are missed when their holders have died, are silent or have evicted them.

A host reads a session, and the streams that carried it are dropped from then on. Links and new connections
work. At once the host reads another session from the same holder, with a timeout of 5 s. Only streams that
have been silent for a second are probed before they are used.
"""

# Seconds: 15
# Needs: root nft ip ss

import os
import re
import subprocess
import sys

import tensorkeel as tk
from scene import NAMESPACE, NoScene, append, exit_with, readable

BLOCKS = 8


def run(*command):
    return subprocess.check_output(command, text=True)


def main():
    if sys.argv[1:] != ["inside"]:
        run("unshare", "--net", "nft", "list", "ruleset")
        os.execvp("unshare", ["unshare", "--net", sys.executable, __file__, "inside"])
    run("ip", "link", "set", "lo", "up")
    options = {"memory": "64MiB", "metadata_members": 1, "node_args": ["--spare-copies=never"]}
    with tk.LocalCluster(hosts=2, **options) as cluster:
        for name in ("before", "after"):
            append(cluster.connect(1).cache(NAMESPACE).open(name), name, range(BLOCKS))
        port = re.search(r'address=".+?:(\d+)"', (cluster.dir / "host-1.log").read_text())[1]
        cache = cluster.connect(0).cache(NAMESPACE)
        control = readable(cluster, 0, "before")
        flows = run("ss", "-HtniO", "state", "established", "dport", "=", f":{port}").splitlines()
        used = [re.search(r":(\d+)", it)[1] for it in flows if re.search(r"bytes_received:\d{7}", it)]
        if control != BLOCKS or not used:
            raise NoScene("the first read used no stream")
        rules = "".join(f"tcp {end} {{ {','.join(used)} }} drop; " for end in ("sport", "dport"))
        run("nft", f"table inet firewall {{ chain input {{ type filter hook input priority 0; {rules}}}; }}")
        try:
            with cache.read("after", timeout=5) as blocks:
                print(f"the read gave {len(blocks)} of {BLOCKS} blocks")
                return 0 if len(blocks) == BLOCKS else 1
        except tk.Unavailable as error:
            print(f"the read gave {error!r}")
            return 1


if __name__ == "__main__":
    exit_with(main)
