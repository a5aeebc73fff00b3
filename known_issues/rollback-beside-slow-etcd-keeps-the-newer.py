"""A rollback with `rollout --keep-last 1` still exits with 0 and leaves the newer version rolled out, if the
node and etcd are both paused for its first seconds.

docs/weights.md: `--keep-last` also withdraws a newer version that was there when the rollout began.

Cause: `versions_in_use` gives the silent node up after 2 s, but `late` in commands/rollout.rs lists only
those that miss the first declaration. That waits for etcd's lookup, and so reaches the node once it is awake.
In the control only the node is paused.
"""

# Seconds: 15
# Needs: nothing

import signal
import subprocess
import time

from operated_cluster import Cluster
from scene import IS_CONTROL, block, exit_with


def main():
    with Cluster(3) as c:
        for version in ("older", "newer"):
            c[0].connect().publish("m", version, {"w": block("w", version)})
        c[0].run("rollout", "m", "newer", "--to=host-2")
        paused = [c[2].process] + [c.etcd] * (not IS_CONTROL)
        for process in paused:
            process.send_signal(signal.SIGSTOP)
        words = ["rollout", "m", "older", "--to=host-2", "--keep-last=1"]
        back = subprocess.Popen([c.binary, *words, "--socket", c[0].socket], stdout=subprocess.DEVNULL)
        try:
            time.sleep(2.5)
            for process in paused:
                process.send_signal(signal.SIGCONT)
            code = back.wait(60)
        finally:
            back.kill()
        kept = [it for it in ("older", "newer") if it in (c[2].dir / "declared.json").read_text()]
        print(f"the rollback exited with {code}; host-2 keeps {kept}")
        return int(code == 0 and "newer" in kept)


if __name__ == "__main__":
    exit_with(main)
