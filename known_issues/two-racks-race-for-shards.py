"""Of two racks that are cut from each other but both reach etcd, neither can serve every session.

docs/operations.md: "any one rack can be lost, even one of two."

Six hosts stand in two racks, which are cut from each other. Eight seconds later each rack opens sessions. One
of them should be able to open them all, as it can in the control, where the other is killed.
"""

# Seconds: 40
# Needs: nothing

import os
import signal
import tempfile
import time

import tensorkeel as tk
from scene import BINARY, NAMESPACE, NoScene, exit_with

RACKS = ([0, 1, 2], [3, 4, 5])


def failed_opens(cluster, rack):
    failed = 0
    for number in range(30):
        try:
            cluster.connect(rack[number % 3]).cache(NAMESPACE).open(f"agent-{number}", timeout=0.5)
        except (tk.Unavailable, tk.Unconfirmed):
            failed += 1
    return failed


def main():
    with tempfile.TemporaryDirectory() as folder:
        node = os.path.join(folder, "node")
        with open(node, "w") as script:
            script.write(
                f'#!/bin/sh\ncase $3 in host-[012]) rack=a;; *) rack=b;; esac\nexec "{BINARY}" "$@" '
                f"--rack=$rack\n"
            )
        os.chmod(node, 0o755)
        with tk.LocalCluster(hosts=6, memory="32MiB", metadata_members=1, binary=node) as cluster:
            for host in RACKS[1]:
                os.kill(cluster.pid(host), signal.SIGKILL)
            time.sleep(8)
            if failed_opens(cluster, RACKS[0]):
                raise NoScene("opens failed in the control")
        with tk.LocalCluster(hosts=6, memory="32MiB", metadata_members=1, binary=node) as cluster:
            cluster.partition(*RACKS)
            time.sleep(8)
            failed = [failed_opens(cluster, rack) for rack in RACKS]
    print(f"of 30 opens in each rack, {failed[0]} and {failed[1]} failed")
    return int(all(failed))


if __name__ == "__main__":
    exit_with(main)
