"""Without etcd, a checkout of an alias gives a version that it has left, if most hosts missed the move.

Cause: a move is acknowledged although most witnesses are silent, and those later confirm the former version.
The answer is marked `stale`, and the loaders only warn. In the control no host is cut off.
"""

# Seconds: 20
# Needs: nothing

import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from scene import (
    IS_CONTROL,
    exit_with,
    local_cluster,
    require,
)


def main():
    with local_cluster(5, "16MiB") as cluster, tempfile.TemporaryDirectory() as home:
        variables = os.environ | {"TENSORKEEL_SOCKET": str(cluster.socket(3)), "XDG_CACHE_HOME": home}

        def checked_out():
            line = [Path(sys.executable).with_name("tensorkeel-checkout"), "policy@live"]
            done = subprocess.run(line, env=variables, stdout=subprocess.PIPE, text=True, timeout=100)
            return None if done.returncode else Path(done.stdout.strip(), "config.json").read_text()

        trainer = cluster.connect(0)
        for version in "12":
            trainer.publish("policy", version, {"config.json": version.encode()})
        trainer.alias("policy", "live", "1")
        require(checked_out() == "1", "the first checkout failed")
        away = (1, 2, 3, 4)
        if not IS_CONTROL:
            for host in away:
                cluster.isolate(host)
        trainer.alias("policy", "live", "2")
        cluster.metadata.kill()
        cluster.kill(0)
        cluster.heal()
        time.sleep(5)
        found = checked_out()
    print(f"the alias names version 2, and the checkout gave {found}")
    return int(found == "1")


if __name__ == "__main__":
    exit_with(main)
