"""A rollout is kept until it is withdrawn or deleted, also if a restore loses its version (docs/weights.md).

`outlasts`: a version is published, backed up, deleted, published again and rolled out to b. The backup is
restored. The version is deleted while b is down, and later published again. b loads it. The control leaves
out the restore.

`ends`: a version is rolled out to b. While b is paused, it is deleted, backed up and published again. It is
rolled out again. The backup is restored, and the version is published once more. b does not load it. The
control leaves out the pause.

Exits 1 if either shows, 0 if neither does, and 2 if a control fails.
"""

# Seconds: 90

import json
import signal
import subprocess
import time

from by_hand import Cluster
from scene import BINARY, NoScene, block, exit_with, until, within

SOURCE = {"0": block("model", 0)}


class Site(Cluster):
    def run(self, *arguments):
        is_etcd = arguments[0] == "metadata"
        target = f"--etcd-endpoints=127.0.0.1:{self.port}" if is_etcd else f"--socket={self.dir}/a.sock"
        return subprocess.run([BINARY, *arguments, target], check=True, capture_output=True).stdout

    def start(self, names):
        clients = [self.start_node(name) for name in names]
        until("they are ready", lambda: all(client.status()["ready"] for client in clients), 60)
        return clients[0]

    def is_loaded_once_published(self, client):
        time.sleep(3)
        client.publish("model", "1", SOURCE)
        explain = ("explain", "model", "model", "--json")
        return within(lambda: json.loads(self.run(*explain))["versions"][0]["replicas"], 6)


def outlasts(restores):
    with Site(2) as site:
        site.start_etcd("etcd")
        (client := site.start("abc")).publish("model", "1", SOURCE)
        site.run("metadata", "backup", site.dir / "backup")
        client.delete_version("model", "1")
        client.publish("model", "1", SOURCE)
        site.run("rollout", "model", "1", "--to=b")
        site.kill("b")
        if restores:
            site.kill(*"ac")
            site.run("metadata", "restore", site.dir / "backup", "--replace")
            client = site.start("ac")
        client.delete_version("model", "1")
        site.start("b")
        return site.is_loaded_once_published(client)


def ends(pauses):
    with Site(2) as site:
        site.start_etcd("etcd")
        client = site.start("ac")
        client.publish("model", "1", SOURCE)
        site.start("b")
        site.run("rollout", "model", "1", "--to=b")
        if pauses:
            site.running["b"].send_signal(signal.SIGSTOP)
        client.delete_version("model", "1")
        site.run("metadata", "backup", site.dir / "backup")
        time.sleep(0.5)
        client.publish("model", "1", SOURCE)
        site.running["b"].send_signal(signal.SIGCONT)
        site.run("rollout", "model", "1", "--to=b")
        site.kill(*"abc")
        site.run("metadata", "restore", site.dir / "backup", "--replace")
        return not site.is_loaded_once_published(site.start("abc"))


def main():
    outcomes = {case.__name__: (case(False), case(True)) for case in (outlasts, ends)}
    print("(control, trigger):", outcomes)
    if any(control for control, _ in outcomes.values()):
        raise NoScene("a control has failed")
    return int(any(shown for _, shown in outcomes.values()))


if __name__ == "__main__":
    exit_with(main)
