"""A prune deletes a version that an engine has open, if that engine is stopped while its node restarts.

An engine opens version 1 and is stopped by a signal, as under a debugger or a frozen cgroup. Its node is
restarted in order, as in a rolling restart. A prune then deletes version 1, and the engine's next load of it
is a `Miss`.

The promise: docs/weights.md, the prune "spares those that are open or rolled out on any node".

Cause: `CarriedOver` in crates/node/src/weights/usage.rs. A node saves nothing of what was open at its stop,
and takes the engines that have reconnected within a second of its start for all.

In the control the engine is not stopped.
"""

# Seconds: 10

import signal
import subprocess
import sys

from operated_cluster import Cluster
from scene import IS_CONTROL, exit_with, require

ENGINE = """
import sys, tensorkeel as tk
weights = tk.connect(sys.argv[1]).weights("model", "1")
print("open", flush=True)
input()
"""


def main():
    with Cluster(3) as cluster:
        for version in "123":
            cluster[0].connect().publish("model", version, {"weights": version.encode() * 1000})
        line = [sys.executable, "-c", ENGINE, cluster[2].socket]
        engine = subprocess.Popen(line, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        try:
            require(engine.stdout.readline(), "the engine has opened nothing")
            if not IS_CONTROL:
                engine.send_signal(signal.SIGSTOP)
            cluster[2].stop()
            cluster.start(nodes=[cluster[2]])
            deleted = cluster[0].connect().prune("model", keep_last=1)
        finally:
            engine.kill()
    print(f"an engine has version 1 open, and the prune has deleted {deleted}")
    return int("1" in deleted)


if __name__ == "__main__":
    exit_with(main)
