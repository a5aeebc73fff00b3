"""A node's whole arena outlasts its restart while one engine is stopped, which doubles the host's memory.

Cause: only the engines free an old arena, and nobody else knows what a stopped one views. In the control the
engine runs.
"""

# Seconds: 20
# Needs: nothing

import os
import signal
import subprocess
import sys

from arena import descriptor_of
from keyed import store
from scene import (
    IS_CONTROL,
    MIB,
    NAMESPACE,
    exit_with,
    local_cluster,
    require,
    within,
)

ENGINE = "import sys, time, tensorkeel; client = tensorkeel.connect(sys.argv[1]); print(); time.sleep(300)"


def main():
    with local_cluster(1, "64MiB") as cluster:
        # This one runs, and could free the arena.
        client = cluster.connect(0)
        store(client.cache(NAMESPACE), "chat", 48, MIB)
        with subprocess.Popen(
            [sys.executable, "-uc", ENGINE, cluster.socket(0)], stdout=subprocess.PIPE
        ) as engine:
            try:
                require(engine.stdout.readline(), "the engine did not connect")
                arena = os.open(descriptor_of(cluster.pid(0)), os.O_PATH)
                if not IS_CONTROL:
                    engine.send_signal(signal.SIGSTOP)
                cluster.restart(0)
                is_freed = within(lambda: os.fstat(arena).st_blocks * 512 < 32 * MIB, 15)
                print(f"the old arena has {os.fstat(arena).st_blocks * 512 // MIB} MiB, and nobody views it")
            finally:
                engine.kill()
    return int(not is_freed)


if __name__ == "__main__":
    exit_with(main)
