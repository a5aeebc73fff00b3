"""If another program takes a disk's room during a repair, the part that had arrived keeps the disk full.

journal/bug-parts-of-repairs-filled-every-disk.md, "What is left". The part is no copy, and no repair can
finish it. A version that would fit in its place is refused with `Full`.

A version of 12 MiB loses a holder. The only other host has 16 MiB, of which a file takes 8 once the repair
has begun. In the control the file is there before: nothing is written, and a version of 1 MiB is saved.
"""

# Seconds: 30
# Needs: root unshare mount

import os
import shutil
import subprocess
import sys

import tensorkeel as tk
from scene import BINARY, MIB, NoScene, block, exit_with, until, within

REPAIR_AFTER = 2


def is_refused(fills_during_the_repair):
    flags = [f"--repair-after={REPAIR_AFTER}s"]
    with tk.LocalCluster(
        2, "64MiB", link_rate="4MB", metadata_members=1, node_args=flags, binary=BINARY
    ) as cluster:
        client = cluster.connect(0, timeout=20)
        client.publish("large", "1", {str(i): block("large", i) for i in range(12)})
        small = cluster.add_host()
        cluster.kill(small)
        folder = cluster.data_dir(small)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m", "small", folder], check=True)
        try:
            cluster.restart(small)
            cluster.wait_ready()
            if fills_during_the_repair:
                cluster.kill(1)
                until("the repair has begun", lambda: shutil.disk_usage(folder).used > MIB)
            (folder / "filler").write_bytes(bytes(8 * MIB))
            if not fills_during_the_repair:
                cluster.kill(1)
            until("the repair is refused", lambda: "its disk is full" in cluster.log(0))

            def part_bytes():
                return shutil.disk_usage(folder).used - 8 * MIB

            within(lambda: part_bytes() < MIB, 4 * REPAIR_AFTER)
            print(f"a part of {part_bytes() / MIB:.0f} MiB is left, and a publish of 1 MiB gives", end=" ")
            try:
                client.publish("small", "1", {"0": block("small", 0)})
            except tk.Full:
                print("Full")
                return True
            print("no error")
            return False
        finally:
            subprocess.run(["umount", "--lazy", folder], check=True)


def main():
    if sys.argv[1:] != ["--in-namespace"]:
        command = ["unshare", "--map-root-user", "--mount"] if os.geteuid() else ["unshare", "--mount"]
        subprocess.run([*command, "true"], check=True)
        os.execvp("unshare", [*command, sys.executable, "-B", "-u", __file__, "--in-namespace"])
    if is_refused(fills_during_the_repair=False):
        raise NoScene("the control is refused too")
    return int(is_refused(fills_during_the_repair=True))


exit_with(main)
