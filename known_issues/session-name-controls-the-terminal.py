"""A session's name comes from whoever sends a request, as `session_id` (docs/routers.md).

`tensorkeel sessions` must not pass its control characters to the operator's terminal. This name sets the
terminal's clipboard (OSC 52) to a command, and forges a line of the table.
"""

# Seconds: 5

import subprocess
import sys

import tensorkeel as tk

with tk.LocalCluster(hosts=1, memory="16MiB", metadata_members=1) as cluster:
    cluster.connect(0).cache("n").open("a\x1b]52;c;ZWNobyBoZWxsbwo=\x07\x1b[2K\rforged").append(
        [b"key"], [b"block"]
    )
    shown = subprocess.check_output(["target/release/tensorkeel", "sessions", "--socket", cluster.socket(0)])
is_raw = b"\x1b]52;" in shown
print(
    f"`tensorkeel sessions` {'PASSED ON' if is_raw else 'escaped'} the control characters: {shown[-110:]!r}"
)
sys.exit(1 if is_raw else 0)
