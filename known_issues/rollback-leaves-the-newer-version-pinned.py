"""A rollback with `rollout --keep-last 1` exits with 0 and leaves the newer version rolled out on a node that
was restarting.

Version 2 had been rolled out there long before. It stays pinned in that node's memory, also across restarts.

Cause: `before` in commands/rollout.rs is one `versions_in_use` at the start, and `usage::gather` takes a node
that does not answer within 2 s to use nothing. (Another node of the same rollout that has version 2 hides
this.)

In the control the node is back before the rollout begins.
"""

# Seconds: 30
# Needs: nothing

import json
import subprocess
import time

from operated_cluster import Cluster
from scene import IS_CONTROL, MIB, block, exit_with


def main():
    with Cluster(3) as c:
        client = c[0].connect()
        for version in "12":
            client.publish("m", version, {"w": block("w", version, 8 * MIB)})
        c[0].run("rollout", "m", "2", "--to", "host-2", "--keep-last", "1")
        c[2].stop()
        if IS_CONTROL:
            c.start(nodes=[c[2]])
        back = subprocess.Popen(
            [c.binary, "rollout", "m", "1", "--to", "host-2", "--keep-last", "1", "--socket", c[0].socket]
        )
        try:
            if not IS_CONTROL:
                time.sleep(3)
                c.start(nodes=[c[2]])
            code = back.wait(90)
        finally:
            back.kill()
        text = "".join(
            it.read_text()
            for it in c[2].dir.glob("*.json")
            if it.name != "members.json" and it.read_text().startswith("[")
        )
        declared = [
            it["selection"]["version"] if "selection" in it else it["version"] for it in json.loads(text)
        ]
        print(f"the rollout back to 1 with --keep-last 1 exited with {code}; host-2 keeps {declared}")
        return int(code == 0 and declared != ["1"])


if __name__ == "__main__":
    exit_with(main)
