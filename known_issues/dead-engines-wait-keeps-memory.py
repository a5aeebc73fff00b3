"""An engine that is killed while it waits with `upcoming=True` keeps a version's size of its node's memory.

The engine waits with the guide's timeout of 600 s, and is killed. Only then does a publish begin, and it is
interrupted before its commit. The node loads the shards for the dead engine and holds them for the rest of
those ten minutes. `status` shows no pin, and the restarted engine gets `Full` for the version that it served
before.

Likely cause: the `Waiter` of `upcoming::wait_for` in crates/node/src/weights/upcoming.rs lives until the
version is saved or the deadline comes. Nothing ends it with its engine's connection, or drops its loads when
their upload is deleted.

In the control no engine has waited.
"""

# Seconds: 30
# Needs: nothing

import subprocess
import sys
import time

import tensorkeel as tk
from scene import IS_CONTROL, MIB, exit_with, local_cluster
from versions import noise

ENGINE = (
    "import sys, tensorkeel; tensorkeel.connect(sys.argv[1]).weights('m', '2', upcoming=True, timeout=600)"
)


def crash_before_commit(stage, *_):
    if stage == "committing":
        time.sleep(1)
        raise InterruptedError


def main():
    with local_cluster(3, "64MiB") as cluster:
        trainer = cluster.connect(0)
        trainer.publish("m", "1", {"w.bin": noise(1, 40 * MIB)})
        if not IS_CONTROL:
            with subprocess.Popen([sys.executable, "-c", ENGINE, str(cluster.socket(2))]) as engine:
                time.sleep(3)
                engine.kill()
        try:
            trainer.publish("m", "2", {"w.bin": noise(2, 40 * MIB)}, progress=crash_before_commit)
        except InterruptedError:
            time.sleep(20)

        restarted = cluster.connect(2)
        try:
            restarted.weights("m", "1").release()
        except tk.Full as error:
            print(f"20 s after the only engine's death, with {restarted.status()['pins']} pins: {error!r}")
            return 1
        print("the restarted engine loaded its version")
        return 0


if __name__ == "__main__":
    exit_with(main)
