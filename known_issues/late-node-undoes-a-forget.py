"""A node that starts late after a restore undoes `tensorkeel forget`, so a lost version gives Unavailable and
is never called lost.

Cause: `Roster::report` lists as absent every name in the late node's members.json that is no member, and a
forget leaves no trace. In the control that node starts before the forgets.
"""

# Seconds: 30
# Needs: nothing

import time

import tensorkeel as tk
from operated_cluster import Cluster
from scene import IS_CONTROL, NoScene, block, exit_with


def main():
    with Cluster(5) as c:
        file = c.dir / "catalog.backup"
        c[0].connect().publish("m", "1", {"w": block("w", 1)})
        holders = c[0].json("models")["versions"][0]["holders"]
        c.on_etcd("metadata", "backup", file)
        time.sleep(1)
        for node in c.nodes:
            node.kill()
        c.start_etcd(wipe=True)
        c.on_etcd("metadata", "restore", file, "--initial-hosts", 2)
        *rest, late = [it for it in c.nodes if it.name not in holders]
        c.start(nodes=rest + [late] * IS_CONTROL)
        for name in holders:
            c.on_etcd("forget", name)
        if not IS_CONTROL:
            c.start(nodes=[late])
        try:
            rest[0].connect().weights("m", "1", timeout=15)
        except (tk.Miss, tk.Unavailable) as error:
            print(repr(error), rest[0].run("models").stdout, sep="\n")
            return int(not isinstance(error, tk.Miss))
        raise NoScene("the version is not lost")


if __name__ == "__main__":
    exit_with(main)
