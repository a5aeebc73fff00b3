"""The files of an abandoned upload stay for as long as each of its holders restarts once in `abandon_after`.

journal/bug-abandoned-upload-stays.md, "What is left". They should go from every disk after that time.

A publish is stopped before its commit. Both holders then restart every 4 s, and `abandon_after` is 10 s.
In the control they do not restart.
"""

# Seconds: 60

import contextlib

import tensorkeel as tk
from scene import BINARY, NoScene, block, exit_with, within


def stop_before_the_commit(stage, *_):
    if stage == "committing":
        raise InterruptedError


def files_stay(restarts):
    flags = ["--abandon-after=10s", "--repair-after=2s"]
    with tk.LocalCluster(2, "64MiB", metadata_members=1, node_args=flags, binary=BINARY) as cluster:
        with contextlib.suppress(InterruptedError):
            cluster.connect(0).publish(
                "model", "1", {"0": block("model", 0)}, progress=stop_before_the_commit
            )

        def files():
            return [path for host in range(2) for path in cluster.data_dir(host).glob("weights-1/*/*")]

        if not files():
            raise NoScene("the publish has left no files")
        for _ in range(7):
            if within(lambda: not files(), 4):
                break
            for host in range(2 * restarts):
                cluster.kill(host)
                cluster.restart(host)
        print(f"{len(files())} files are left", "with restarts" if restarts else "in the control")
        return bool(files())


def main():
    if files_stay(restarts=False):
        raise NoScene("they stay in the control too")
    return int(files_stay(restarts=True))


exit_with(main)
