"""docs/semantics.md: bytes are missed when their holders have died, are silent or have evicted them, and
hosts that cannot reach each other find another way "after about a third of a second".

A stateful firewall forgets idle connections without a word, often after four minutes. Nodes keep idle streams
for five. Here every connection between nodes that has been idle for two seconds is dropped from then on.
Links, which are never idle, and new connections work. A host then reads a session from its healthy holder,
with the default timeout. The control is the same read before that. Needs root and nft, and runs in a network
namespace of its own.
"""

# Seconds: 40
# Needs: root nft ip ss

import os
import re
import subprocess
import sys
import time

import tensorkeel as tk

BLOCKS = 32
if sys.argv[1:] != ["inside"]:
    if subprocess.run(["unshare", "--net", "nft", "list", "ruleset"]).returncode:
        print("this needs root and nft")
        sys.exit(2)
    os.execvp("unshare", ["unshare", "--net", sys.executable, __file__, "inside"])


def run(*command: str) -> str:
    return subprocess.check_output(command, text=True)


run("ip", "link", "set", "lo", "up")
options = {
    "memory": "256MiB",
    "metadata_members": 1,
    "secure": True,
    "node_args": ["--spare-copies", "never"],
}
with tk.LocalCluster(hosts=3, **options) as cluster:
    here, there = (cluster.connect(host).cache("n") for host in (0, 1))
    for name in ("before", "after"):
        there.open(name).append(
            [os.urandom(8) for _ in range(BLOCKS)], [os.urandom(1 << 20) for _ in range(BLOCKS)]
        )

    def read(name: str) -> tuple[bool, str]:
        began = time.monotonic()
        try:
            with here.read(name) as blocks:
                is_whole, seen = len(blocks) == BLOCKS, f"{len(blocks)} blocks and {blocks.missed} missed"
        except tk.Error as error:
            is_whole, seen = False, repr(error)
        took = time.monotonic() - began
        return is_whole and took < 5, f"{seen} after {took:.1f} s"

    is_good, seen = read("before")
    print("the control gave", seen)
    time.sleep(3)
    port = re.search(r'address=".+?:(\d+)"', (cluster.dir / "host-1.log").read_text())[1]
    flows = run("ss", "-HtniO", "state", "established", "dport", "=", f":{port}").splitlines()
    idle = [re.search(r":(\d+)", it)[1] for it in flows if re.search(r"lastack:([2-9]\d{3}|\d{5,})", it)]
    if not is_good or not idle:
        print("the scene could not be set")
        sys.exit(2)
    rules = "".join(f"tcp {end} {{ {','.join(idle)} }} drop; " for end in ("sport", "dport"))
    run("nft", f"table inet firewall {{ chain input {{ type filter hook input priority 0; {rules}}}; }}")

    outcomes = [read("after")]
    while not outcomes[-1][0] and len(outcomes) < 3:
        outcomes.append(read("after"))
    is_ready = all(cluster.connect(host).status()["ready"] for host in range(3))
    print(
        f"with {len(idle)} idle streams forgotten and ready={is_ready}, reads gave "
        f"{[it for _, it in outcomes]}"
    )
    sys.exit(0 if outcomes[0][0] else 1)
