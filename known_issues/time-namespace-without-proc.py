"""Every call fails for an engine whose monotonic clock is behind the machine's, if it has no /proc.

docs/semantics.md gives each call its timeout. These are refused as expired at once.

An engine runs in a time namespace that is 100 s behind, as after a restore from a checkpoint. It opens a
session and appends. Cause: deadlines are sent as times of the machine's clock, and the offset is read from
/proc (crates/core/src/engine/clock.rs). The control has /proc.
"""

# Seconds: 5
# Needs: root

import subprocess
import sys

from scene import IS_CONTROL, exit_with, local_cluster, require

ENGINE = """
import sys
import tensorkeel as tk
print("started")
try:
    tk.connect(sys.argv[1]).cache("model").open("agent").append([b"key"], [b"block"])
    print("appended")
except tk.Error as error:
    print(repr(error))
"""


def main():
    hide = "true" if IS_CONTROL else "mount -t tmpfs none /proc"
    inside = [
        "unshare",
        "--time",
        "--monotonic=-100",
        "--mount",
        "--fork",
        "sh",
        "-c",
        f'{hide} && "$@"',
        "sh",
    ]
    with local_cluster(1, "16MiB") as cluster:
        line = [*inside, sys.executable, "-c", ENGINE, cluster.socket(0)]
        done = subprocess.run(line, capture_output=True, text=True, timeout=100)
    require(done.returncode == 0 and "started" in done.stdout, done.stderr)
    outcome = done.stdout.splitlines()[-1]
    print(f"the engine: {outcome}")
    return int(outcome != "appended")


if __name__ == "__main__":
    exit_with(main)
