"""A cluster as an operator has it: each node keeps its ports, and its program can be replaced."""

import json
import os
import shutil
import socket
import subprocess
import tempfile
import urllib.error
from pathlib import Path

import tensorkeel as tk
from scene import BINARY, OPENER, NoScene, etcd_line, spawn, until, within

TAKEN = set()


class Cluster:
    def __init__(self, hosts, *flags, binary=BINARY, memory="64MiB", each=lambda host: ()):
        self.dir, self.binary, self.etcd = Path(tempfile.mkdtemp(prefix="scene-")), binary, None
        self.endpoint, self.peer = f"127.0.0.1:{lasting_port()}", f"http://127.0.0.1:{lasting_port()}"
        self.flags = ["--memory", memory, "--initial-hosts", str(hosts), *flags]
        self.nodes = [Node(self, f"host-{host}", [*self.flags, *each(host)]) for host in range(hosts)]

    def __getitem__(self, host):
        return self.nodes[host]

    def __enter__(self):
        try:
            self.start_etcd()
            self.start()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for process in [node.process for node in self.nodes] + [self.etcd]:
            if process:
                process.kill()
                process.wait()
        shutil.rmtree(self.dir, ignore_errors=True)

    def start_etcd(self, wipe=False):
        if self.etcd:
            self.etcd.kill()
            self.etcd.wait()
        if wipe:
            shutil.rmtree(self.dir / "etcd")
        url = f"http://{self.endpoint}"
        (self.dir / "etcd.log").unlink(missing_ok=True)
        self.etcd = spawn(etcd_line(self.dir, url, self.peer), self.dir / "etcd.log")

        def is_healthy():
            try:
                return b"true" in OPENER.open(f"{url}/health", timeout=2).read()
            except OSError:
                return False

        # The log comes first, so that nothing is sent to another process that has taken the port.
        until("etcd has its port", lambda: "ready to serve" in (self.dir / "etcd.log").read_text(), 30)
        until("etcd answers", is_healthy)

    def add(self, *flags):
        self.nodes.append(Node(self, f"host-{len(self.nodes)}", [*self.flags, *flags]))
        self.start(nodes=self.nodes[-1:])
        return self.nodes[-1]

    def start(self, binary=None, nodes=None):
        """Starts the nodes, and waits until they are ready. Commands use `binary` too from then on."""
        self.binary, nodes = binary or self.binary, nodes or self.nodes
        for node in nodes:
            node.start()
        for node in nodes:
            if not within(lambda node=node: node.is_ready() or not node.runs(), 60) or not node.runs():
                raise NoScene(
                    f"{node.name} is not ready: {node.get('/readyz')} {node.log.read_text()[-400:]}"
                )

    def stop(self):
        """Sends SIGTERM to all nodes at once, and returns their exit codes."""
        running = [node for node in self.nodes if node.runs()]
        for node in running:
            node.process.terminate()
        return [node.process.wait(90) for node in running]

    def command(self, *words, check=True, timeout=120):
        done = subprocess.run(
            [self.binary, *map(str, words)], capture_output=True, text=True, timeout=timeout
        )
        if check and done.returncode:
            raise NoScene(f"tensorkeel {words[0]} failed: {done.stderr.strip()[-400:]}")
        return done

    def on_etcd(self, *words, **options):
        """Runs `forget` or `metadata`."""
        return self.command(*words, "--etcd-endpoints", self.endpoint, **options)


class Node:
    def __init__(self, cluster, name, flags):
        self.cluster, self.name, self.flags, self.process = cluster, name, list(flags), None
        self.port, self.http = lasting_port(), lasting_port()
        self.dir, self.socket, self.log = (cluster.dir / f"{name}{end}" for end in ("", ".sock", ".log"))

    def settings(self):
        return [
            *("--name", self.name, "--host", self.name, "--data-dir", str(self.dir)),
            *("--socket", str(self.socket), "--etcd-endpoints", self.cluster.endpoint),
            *("--listen", f"127.0.0.1:{self.port}", "--http", f"127.0.0.1:{self.http}"),
            *self.flags,
        ]

    def start(self, binary=None):
        with open(self.log, "a") as log:
            command = [binary or self.cluster.binary, "node", *self.settings()]
            self.process = subprocess.Popen(command, stdout=log, stderr=log)

    def runs(self):
        return self.process is not None and self.process.poll() is None

    def kill(self):
        if self.runs():
            self.process.kill()
            self.process.wait()

    def stop(self):
        self.process.terminate()
        return self.process.wait(90)

    def get(self, path):
        try:
            with OPENER.open(f"http://127.0.0.1:{self.http}{path}", timeout=5) as answer:
                return answer.status, answer.read().decode()
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode()
        except OSError as error:
            return None, str(error)

    def is_ready(self):
        return self.get("/readyz")[0] == 200

    def connect(self, **options):
        return tk.connect(self.socket, **options)

    def run(self, *words, **options):
        """Runs a command of `tensorkeel` against this node."""
        return self.cluster.command(*words, "--socket", self.socket, **options)

    def json(self, *words):
        return json.loads(self.run("--json", *words).stdout)


def lasting_port():
    """Below the range of outgoing connections, so that a port stays free while its node is down."""
    while True:
        port = 21000 + int.from_bytes(os.urandom(2)) % 9000
        with socket.socket() as probe:
            try:
                probe.bind(("127.0.0.1", port))
            except OSError:
                continue
        if port not in TAKEN:
            TAKEN.add(port)
            return port


def release():
    """The program and the interpreter of a built checkout of 0.1.0."""
    folder = Path(os.environ.get("RELEASE_CHECKOUT") or "no-such-folder").absolute()
    found = folder / "target/release/tensorkeel", folder / ".venv/bin/python"
    if not all(it.exists() for it in found):
        raise NoScene("RELEASE_CHECKOUT must name a built checkout of the release 0.1.0")
    return tuple(map(str, found))
