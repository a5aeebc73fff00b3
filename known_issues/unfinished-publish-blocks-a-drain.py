"""A drain ends if the other hosts have room (docs/runbook.md).

Steps: a publish is stopped before its commit. The catalog is backed up and restored, so no version is lost.
The publish is repeated, and a holder is drained. The controls leave out the restore or the first publish.

Exits 1 if the drain fails, 0 if it ends, and 2 if it fails in a control.
"""

# Seconds: 60

import contextlib
import subprocess

from by_hand import Cluster
from scene import BINARY, NoScene, block, exit_with, until


def stop_before_the_commit(stage, *_):
    if stage == "committing":
        raise InterruptedError


def drain_fails(interrupts, restores):
    with Cluster(2) as cluster:

        def metadata(*arguments):
            command = [BINARY, "metadata", *arguments, f"--etcd-endpoints=127.0.0.1:{cluster.port}"]
            subprocess.run(command, check=True, capture_output=True)

        def start(names):
            clients = [cluster.start_node(name) for name in names]
            until("they are ready", lambda: all(client.status()["ready"] for client in clients))
            return clients[-1]

        source = {"0": block("model", 0)}
        cluster.start_etcd("etcd")
        client = start("ab")
        if interrupts:
            with contextlib.suppress(InterruptedError):
                client.publish("model", "1", source, progress=stop_before_the_commit)
        cluster.kill(*"ab")
        if restores:
            metadata("backup", cluster.dir / "fresh")
            metadata("restore", cluster.dir / "fresh", "--replace")
        start("abc").publish("model", "1", source)
        command = [BINARY, "drain", "a", "--stall-timeout=12s", f"--socket={cluster.dir}/c.sock"]
        done = subprocess.run(command, capture_output=True, text=True)
        said = (done.stderr if done.returncode else done.stdout).strip().splitlines()[-1]
        print(f"{interrupts=} {restores=}: {said}")
        return done.returncode != 0


def main():
    if drain_fails(interrupts=True, restores=False) or drain_fails(interrupts=False, restores=True):
        raise NoScene("it fails in a control too")
    return int(drain_fails(interrupts=True, restores=True))


exit_with(main)
