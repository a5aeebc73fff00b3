"""While its host is cut off, a checkout of an alias succeeds with a version that the alias has left.

The move of the alias was acknowledged before. Cause: the answer is marked `stale`, and the loaders only warn.
In the control nothing is cut.
"""

# Seconds: 5
# Needs: nothing

import os
import subprocess
import sys
import tempfile
from pathlib import Path

from scene import (
    IS_CONTROL,
    exit_with,
    local_cluster,
    require,
)


def main():
    with local_cluster(4, "16MiB") as cluster, tempfile.TemporaryDirectory() as home:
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
        if not IS_CONTROL:
            cluster.isolate(3)
        trainer.alias("policy", "live", "2")
        found = checked_out()
    print(f"the alias names version 2, and the checkout gave {found}")
    return int(found == "1")


if __name__ == "__main__":
    exit_with(main)
