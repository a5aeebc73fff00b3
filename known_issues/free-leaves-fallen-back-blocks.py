"""After a free, a resolve still gives the blocks that a turn stored while it had fallen back, and does not
mark them stale.

docs/promises.md: "What was freed or truncated does not come back ... Only three things may still show it: an
earlier handle or view, an answer that is marked `stale`, and a fork that names those exact versions."
docs/semantics.md says the opposite of this case. A hybrid's checkpoints and the tokens for KV events are put
beside a session in the same way, and stay in the same way.

1. A turn falls back, and stores its blocks. The next turn finds them, and appends them to the session.
2. The session is freed. A third host then asks for the keys.
The control's first turn does not fall back.
"""

# Seconds: 15

import os
import re
import subprocess
import sys
import time

import tensorkeel as tk

NS = "m@1/bf16/tp0"
BINARY = os.environ.get("TENSORKEEL_BINARY", "target/release/tensorkeel")


def trial(cluster, name, falls_back):
    cluster.connect(0).cache(NS).open(name)
    explain = [BINARY, "explain", "session", name, "--namespace", NS, "--socket", cluster.socket(0)]
    line = next(
        line for line in subprocess.check_output(explain, text=True).splitlines() if "backed by" in line
    )
    group = [int(host) for host in re.findall(r"host-(\d)", line)]
    here, there = (cluster.connect(host).cache(NS) for host in range(5) if host not in group)
    keys, paused = [f"{name}-{position}".encode() for position in range(8)], group[:2] if falls_back else []
    for host in paused:
        cluster.pause(host)
    turn = here.turn(name)
    turn.append(keys, [b"private " + key for key in keys], at=0)
    for host in paused:
        cluster.resume(host)
    time.sleep(3)
    later = here.turn(name)
    later.resolve(keys).release()
    later.adopt()
    if turn.fell_back != falls_back or len(here.read(name)) != len(keys):
        raise tk.Error("the session did not get the blocks")
    here.free(name)
    time.sleep(3)
    with there.resolve(keys) as blocks:
        return 0 if blocks.stale else len(blocks)


with tk.LocalCluster(hosts=5, memory="64MiB", metadata_members=1) as cluster:
    try:
        control, left = trial(cluster, "control", False), trial(cluster, "agent", True)
    except tk.Error as error:
        print(f"could not set the scene: {error}")
        sys.exit(2)
print(
    f"of a freed session's 8 blocks, another host is given {left}, not marked stale; in the control {control}"
)
sys.exit(2 if control else int(left > 0))
