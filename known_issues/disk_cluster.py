"""A cluster whose nodes have their own flags, with what tells the state of their drives."""

import json
import os
import pathlib
import shutil
import subprocess
import tempfile
import time
import urllib.error

import tensorkeel as tk
from scene import (
    BINARY,
    NAMESPACE,
    OPENER,
    NoScene,
    etcd_line,
    free_port,
    spawn,
    until,
)


class Cluster:
    """`nodes` maps each name to its flags. The first `initial` found the cluster."""

    def __init__(self, nodes, initial=None):
        self.flags, self.initial, self.process = nodes, initial or len(nodes), {}

    def __enter__(self):
        # A cache on disk needs direct I/O.
        self.dir = pathlib.Path(tempfile.mkdtemp(prefix="tk-", dir=os.environ.get("TMPDIR", "/var/tmp")))
        try:
            self.etcd, peer = f"127.0.0.1:{free_port()}", f"http://127.0.0.1:{free_port()}"
            self.spawn("etcd", etcd_line(self.dir, f"http://{self.etcd}", peer))
            self.start(*self.flags)
            self.ready()
            for name in set(self.flags) - set(self.running()):
                raise NoScene(f"{name} has exited: {(self.dir / f'{name}.log').read_text()[-400:]}")
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.kill(*self.process)
        shutil.rmtree(self.dir, ignore_errors=True)

    def spawn(self, name, line):
        self.process[name] = spawn(line, self.dir / f"{name}.log")

    def start(self, *names):
        for name in names:
            self.spawn(name, [
                BINARY, "node", "--name", name, "--host", name, "--listen=127.0.0.1:0", "--http=127.0.0.1:0",
                "--socket", self.socket(name), "--data-dir", self.dir / name, "--etcd-endpoints", self.etcd,
                "--initial-hosts", self.initial, *self.flags[name],
            ])  # fmt: skip

    def kill(self, *names, wipe=False):
        for name in names:
            self.process[name].kill()
        for name in names:
            self.process[name].wait()
            if wipe:
                shutil.rmtree(self.dir / name)

    def terminate(self, *names):
        """Sends SIGTERM to all at once, and gives their exit codes."""
        for name in names:
            self.process[name].terminate()
        return [self.process[name].wait(60) for name in names]

    def socket(self, name):
        return self.dir / f"{name}.sock"

    def cache(self, name, namespace=NAMESPACE, **more):
        return tk.connect(self.socket(name)).cache(namespace, **more)

    def status(self, name):
        return tk.connect(self.socket(name), lightly=True).status()

    def unready(self, name):
        """Why /readyz is not 200, or None."""
        try:
            OPENER.open(self.status(name)["url"].rstrip("/") + "/readyz", timeout=5).close()
        except urllib.error.HTTPError as error:
            return error.read().decode().strip() or "503"
        except (OSError, tk.Error) as error:
            return str(error)

    def ready(self):
        until("all nodes are ready", lambda: not any(map(self.unready, self.running())))

    def command(self, via, *words):
        return subprocess.run(
            [BINARY, *words, "--socket", self.socket(via)], capture_output=True, text=True, timeout=200
        )

    def running(self):
        return [name for name in self.flags if name in self.process and self.process[name].poll() is None]

    def disk(self, name):
        return self.status(name)["disk"]

    def fill(self):
        """How full each node's drives are, in percent."""
        return [
            round(100 * d["used_bytes"] / max(1, d["capacity_bytes"])) for d in map(self.disk, self.running())
        ]

    def written(self, *names):
        until(
            "all is written",
            lambda: not any(self.disk(name)["queued_bytes"] for name in names or self.running()),
        )

    def settled(self, calm=5, seconds=90):
        """Waits until no node's count of fragments has changed for `calm` seconds."""
        end, last, since = time.monotonic() + seconds, None, 0
        while time.monotonic() < end:
            now = [self.disk(name)["fragments"] for name in self.running()]
            if now != last:
                last, since = now, time.monotonic()
            elif time.monotonic() - since >= calm:
                return
            time.sleep(0.2)

    def explained(self, session, *more):
        """What `explain session` says of the drives. That is no use of the session."""
        answer = self.command(self.running()[0], "explain", "session", session, "--json", *more).stdout
        return (json.loads(answer or "{}").get("record") or {}).get("on_disk") or {}

    def on_disk(self, session, *more):
        """How many blocks can be read back, and how many of those would outlast a host."""
        disk = self.explained(session, *more)
        return disk.get("blocks", 0), disk.get("redundant_blocks", 0)

    def holders(self, session, *more):
        return set(self.explained(session, *more)["nodes"])

    def stop_and_start(self):
        """A clean stop of the whole cluster. Afterwards memory is empty, and only the drives have blocks."""
        names = self.running()
        if any(self.terminate(*names)):
            raise NoScene("a node did not exit with 0")
        self.start(*names)
        self.ready()


def hosts(count, *flags):
    return {f"n{i}": ["--lease=1s", *flags] for i in range(count)}


def group(cluster, via, session):
    """The owner and the backups of a session's shard, in this kind of cluster or a `LocalCluster`."""
    line = [BINARY, "explain", "session", session, "-n", NAMESPACE, "--json", "--socket", cluster.socket(via)]
    shard = json.loads(subprocess.run(line, capture_output=True, timeout=100).stdout)["shard"]
    return [shard["owner"], *shard["backups"]]
