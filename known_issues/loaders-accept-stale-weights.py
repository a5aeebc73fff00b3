"""Without etcd, a checkout of an alias gives a version that it has left, if hosts joined during a cut.

Cause: a move needs half of the present members. Those that are cut off go by the earlier members, of whom
they are most, and confirm the former version to each other.
The answer is marked `stale`, and the loaders only warn. In the control no host is cut off.
"""

# Seconds: 40
# Needs: nothing

import os
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

import tensorkeel as tk
from scene import (
    IS_CONTROL,
    exit_with,
    local_cluster,
    require,
)


def main():
    with local_cluster(3, "16MiB") as cluster, tempfile.TemporaryDirectory() as home:
        variables = os.environ | {"TENSORKEEL_SOCKET": str(cluster.socket(2)), "XDG_CACHE_HOME": home}

        def checked_out():
            line = [Path(sys.executable).with_name("tensorkeel-checkout"), "policy@live"]
            done = subprocess.run(line, env=variables, stdout=subprocess.PIPE, text=True, timeout=100)
            return None if done.returncode else Path(done.stdout.strip(), "config.json").read_text()

        trainer = cluster.connect(0)
        for version in "12":
            trainer.publish("policy", version, {"config.json": version.encode()})
        trainer.alias("policy", "live", "1")
        require(checked_out() == "1", "the first checkout failed")
        away = () if IS_CONTROL else (1, 2)
        for host in away:
            cluster.isolate(host)
        with suppress(tk.Error):  # It is not ready while those hosts have its shards.
            cluster.add_host(timeout=10)
        trainer.alias("policy", "live", "2")
        cluster.metadata.kill()
        for host in 0, 3:
            cluster.kill(host)
        cluster.heal()
        time.sleep(5)
        found = checked_out()
    print(f"the alias names version 2, and the checkout gave {found}")
    return int(found == "1")


if __name__ == "__main__":
    exit_with(main)
